# Radios beyond the first 200 could not be reached

- **Found by:** Independent test of the pages, in a browser.
- **Symptom:** A search for `radio-1` showed 200 others, and an incident ended with "and 801 more".
- **Cause:** Every list had a fixed limit, and matches were ranked by margin alone.
- **Fix:** An exact name or address comes first, and a link raises the limit.
- **Test:** In tests/system/test_fleet_page.py, `test_every_radio_of_a_large_incident_can_be_listed_and_found`.
- **Cost:** None.
