# The page stayed "Healthy" while its server hung

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** With `serve` or Prometheus paused, the verdict did not change.
- **Cause:** The request had no timeout.
- **Fix:** After 8 s without a reply the page shows "No data", while the request continues.
- **Test:** In tests/system/test_fleet_page.py, `test_page_is_not_healthy_while_its_data_source_hangs`.
- **Cost:** None.
- **Rejected or wrong:** Aborting the request at that time: a slow past moment would never load.
