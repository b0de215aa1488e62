# Status omitted alarms, drains and an unusable receiver

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** A radio without its clock page was "Healthy".
- **Cause:** The snapshot did not query those series.
- **Fix:** An alarm or an unused receiver is an incident of severity warning, and a draining server is marked.
- **Test:** In tests/system/test_fleet_page.py, `test_page_shows_alarms_and_drains`. In
  tests/system/test_fleet_commission.py, `test_pending_calibration_waits_for_the_receiver`.
- **Cost:** Each snapshot selects every alarm series.
