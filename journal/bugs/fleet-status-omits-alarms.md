# Status omitted alarms, drains and an unusable receiver

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** A radio without its clock page was "Healthy".
- **Cause:** The snapshot did not query those series.
- **Fix:** An alarm or an unused receiver is an incident of severity warning, and a draining server is marked.
- **Test:** In tests/system/test_fleet_page.py, `test_page_shows_alarms_and_drains`. In
  tests/system/test_fleet_commission.py, `test_pending_calibration_waits_for_the_receiver`.
- **Cost:** Each snapshot selects every alarm series.
- **Rejected or wrong:** Waiting for that query in every snapshot of `serve`. It takes 4.8 s for 30,402 nodes, which
  raised the page's median latency to 3 s and nearly timed out the incidents' scrape. It now runs beside the
  snapshots, for a median of 0.18 s. `status` and uncached moments still wait for it.
