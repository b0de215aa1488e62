# The page hid or misreported errors

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** A bad link showed live data as "Past", a removed directory gave a JSON syntax error, and a cached
  moment was empty without Prometheus.
- **Cause:** The server ignored bad arguments and answered other errors in HTML. The page waited for the history too.
- **Fix:** Every error has a JSON cause, and the history loads by itself.
- **Test:** In tests/system/test_fleet_page.py, `test_bad_link_is_an_error`,
  `test_page_names_a_removed_plan_directory` and `test_cached_moment_opens_without_prometheus`.
- **Cost:** None.
