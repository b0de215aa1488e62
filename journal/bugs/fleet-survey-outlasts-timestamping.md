# A survey outlasted its timestamping and its limits

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/timestamping_change_keeps_surveys`: software surveys stayed declared for hardware timestamps.
- **Cause:** The record had no premises. The same held for the interface, the window and the timestamp and oscillator
  limits.
- **Fix:** A changed or loosened premise suspends the survey. The daemon exports its limits, and a survey is not
  recorded while either end runs with a withdrawn one.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_survey_ends_with_a_premise_and_returns_if_the_change_is_undone` and
  `test_survey_of_a_node_that_still_has_software_timestamps_is_not_recorded`.
- **Cost:** Loosening one of those limits costs a survey. One more series for each node and each link.
- **Rejected or wrong:** Comparing only plans: the next `commission` would record the survey of the old daemon again.
