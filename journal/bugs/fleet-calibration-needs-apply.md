# An outdated calibration was never replaced without `--apply`

- **Found by:** Independent test of the fixes to the fleet tool.
- **Symptom:** `verify-fleet/calibration_is_never_recorded_without_apply`: every run repeated the deferral.
- **Cause:** Only the temporary configuration of `--apply` omitted `max_asymmetry_change_ns`.
- **Fix:** `commission` omits it from the planned configuration too, while the node follows its receiver and reports an
  outdated calibration.
- **Rejected:** Omitting it in `plan`, which cannot know whether the node needs that calibration in a GNSS outage.
- **Test:** In tests/system/test_fleet_commission.py, `test_outdated_calibration_is_replaced_without_apply`.
- **Cost:** None.
