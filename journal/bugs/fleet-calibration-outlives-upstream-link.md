# A declared calibration outlived a link above it

- **Found by:** Independent test of the operator's tools.
- **Symptom:** A radio was locked and `proven` with an error above its bound.
  `tester-operator/calibration_outlives_upstream_correction`: one plan corrected or removed a relay with a false
  limit, and moved its client. `tester-operator/calibration_outlives_refuted_upstream_survey`: `commission`
  replaced a relay's refuted survey.
- **Cause:** A calibration's premises were the limits of the classes above it in the new plan. They included neither
  the old topology nor the declared surveys.
- **Fix:** commissioning.json (version 3) has each link that a calibration can rest on, with its declared round trip.
  `plan` and `commission` discard the calibrations below a link that has gone, fallen or been refuted, and have the
  daemons measure them again. None is recorded below a node without metrics or with an unplanned parent, and such a
  parent makes its node pending.
- **Rejected:** Seeking descendants in the old plan too. It misses a move in one plan and the correction in the next.
- **Test:** In tests/system/test_fleet_commission.py, `test_calibration_ends_with_a_link_above_it` and the next three.
- **Cost:** Removing a healthy parent, or raising `--cooling-kelvin`, also costs the calibrations below it.
