# A longer route was judged by the class, not by the link

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/longer_calibrated_route_is_never_listed`. An unchanged route with a wide survey margin was
  listed as longer.
- **Cause:** The expected bound was the class's prediction.
- **Fix:** It uses the link's declared asymmetry and the recorded margin of its survey.
- **Test:** In tests/system/test_fleet_commission.py, `test_longer_route_of_a_calibrated_link_is_listed` and
  `test_wide_margin_of_a_survey_is_no_longer_route`.
- **Cost:** None.
- **Rejected or wrong:** Keeping the class's predicted slack as a minimum: a generous one hid the longer route again.
