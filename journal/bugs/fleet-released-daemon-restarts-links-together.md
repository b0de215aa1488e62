# The refuted links of a 0.6.0 daemon restarted together

- **Found by:** Review of the earlier fixes.
- **Symptom:** The node held over for a survey.
- **Cause:** Keeping one link needs its running `min_round_trip_ns`, which 0.6.0 no longer shows once it is refuted.
- **Fix:** commissioning.json has the value that `--apply` installed. Without it, the node is deferred.
- **Test:** In tests/system/test_fleet_commission.py, `test_refuted_links_of_a_released_daemon_survey_again_in_turn`
  and the one before it.
- **Cost:** A deferred node keeps its refuted declarations and their alarm until it is upgraded or configured by hand.
