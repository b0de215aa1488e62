# `commission` exited with 0 while a "possibly longer" link surveyed

- **Found by:** Independent test of the fleet tool: `unchanged_route_gets_window_back`. A regression of
  fleet-calibration-of-longer-route.md.
- **Symptom:** After a link got its window back, the next run listed nothing and exited with 0. An operator who stopped there
  left the link with its window and without its calibration.
- **Cause:** A link in `lengthened_links` was listed only in the run that added it, or with a complete and longer survey.
- **Fix:** Every such link is listed, with exit status 1, until a survey decides. That includes a link whose last scrape precedes
  its reload. The count of pending nodes is unchanged, because the node has its planned configuration.
- **Test:** `test_possibly_longer_link_is_listed_until_its_survey_is_complete` in tests/system/test_fleet_commission.py.
- **Cost:** None.
