# An unchanged link with a 0.6.0 survey stayed "longer"

- **Found by:** Independent test of the fleet tool: `unchanged_route_gets_window_back --upgrade`. A regression of
  fleet-calibration-of-longer-route.md.
- **Symptom:** Six unchanged links calibrated after their commissioning. All got their window back, and five were then "longer" by
  24 to 370 us in every run, without a calibration and with exit status 1.
- **Cause:** A 0.6.0 record has no lowest round trip, so its survey, the lower end of the round trip, also served as the upper end.
- **Fix:** The upper end of such a record is its survey plus the planned slack. That estimate can hide a longer route, so the
  calibration is widened by half of the rise beyond the tolerance, and is not recorded if it then exceeds the class's limit.
- **Rejected:** The slack alone: it would pair the survey with the unwidened calibration of a route that is longer by up to the slack.
  Taking the slack from the link's budget: that is 0 for a class without `max_asymmetry_ns`.
- **Test:** `test_survey_of_a_released_plan_has_the_planned_slack` in tests/system/test_fleet_commission.py.
- **Cost:** A wider calibration on such a link, and a rise within the slack is not listed. A link whose surveys differ by more than
  the plan's slack still needs `--accept-longer-routes`.
