# A survey was declared with the calibration of a longer route

- **Found by:** Independent test of the operator's tools: `commission_pairs_survey_with_calibration_of_longer_route`.
- **Symptom:** A link was surveyed, took a longer route and calibrated that. `commission` declared both. Back on the first
  route, the radio was locked and `proven`, 3.0 ms off with a bound of 1.1 ms.
- **Cause:** A calibration was accepted for any lower `min_round_trip_ns`, which holds only on its own route.
- **Fix:** No calibration is recorded for a link that is listed as longer, or is still surveying. A link whose survey is longer
  keeps its window (`lengthened_links` in commissioning.json) until the old route returns or the new one is accepted.
  A link without a window whose lowest round trip has risen gets the window back before its calibration is recorded.
- **Rejected or wrong:** Comparing only the assumed round trip with the record. Once the window is removed, the daemon reports
  the same calibration with the declared round trip. A variant of the script that installs the first run's file by hand after
  the reroute still locked 3.0 ms off, until the last rule above. Refusing every calibration with a higher lowest round trip:
  a load raises that too, so the link might never be calibrated.
- **Test:** In tests/system/test_fleet_commission.py, `test_survey_is_not_declared_with_the_calibration_of_a_longer_route`,
  `test_calibration_of_an_unconfirmed_route_is_not_recorded` and `test_survey_verifies_a_calibration_with_higher_round_trips`.
- **Cost:** A noisy link that calibrates after its commissioning can be listed as "possibly longer" on an unchanged route, as in
  that variant's control (1 run). It then needs one more reload, survey and run. One more key in
  commissioning.json.
- **Limit:** By reading, a reroute after the removal of the window does not raise the lowest round trip, so its calibration can
  be recorded unless the bound lists it. That calibration rests on the declared round trip, and covers the first route too unless
  the new one is shorter in one direction. Such a link needs `route_can_change`. It is a known issue in the README, and
  `test_calibration_after_a_reroute_without_a_window_covers_the_surveyed_route` is its expected failure. No fix was tried.
