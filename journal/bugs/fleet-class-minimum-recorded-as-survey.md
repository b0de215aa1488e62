# A class's corrected minimum stayed declared

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/corrected_class_minimum_stays_declared`: 149,976 ns stayed declared on a link of 3,138
  ns.
- **Cause:** A node reports the higher of its survey and its declaration, but the class's `min_round_trip_ns` was no
  premise of a survey.
- **Fix:** It is a premise of each record that does not exceed it.
- **Test:** In tests/system/test_fleet_commission.py, `test_minimum_of_the_class_is_no_survey_after_its_correction`.
- **Cost:** A link that had refuted the class's minimum surveys once more after the correction.
