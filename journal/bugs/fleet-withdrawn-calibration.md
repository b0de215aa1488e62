# A calibration outlasted the limits that it includes

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/withdrawn_calibration_stays_declared`.
- **Cause:** The record had no premises.
- **Fix:** A loosened limit of a node discards the calibrations of that node and of all below it, because a parent's
  bound is a term of a calibration. None is recorded until those nodes run with the new limits.
- **Test:** In tests/system/test_fleet_commission.py, `test_calibration_is_withdrawn_with_a_limit_that_it_includes`.
- **Cost:** The link must be calibrated again.
