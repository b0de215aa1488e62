# A calibration was recorded below a withdrawn `delay_asymmetry_ns`

- **Found by:** Independent test of the operator's tools: `commission_calibrates_under_withdrawn_asymmetry`.
- **Symptom:** A plan corrected a relay's `delay_asymmetry_ns` and added a radio. `commission` declared a calibration of
  3.0 ms, made under the old value, for the radio's symmetric link.
- **Cause:** The comparison of path limits ignored that key. The fix in fleet-rollout-defers-correction.md made the script pass,
  but still ignored any shift within the running `max_asymmetry_ns` if the planned one was narrower at all.
- **Fix:** The running interval holds only if it contains the whole planned one.
- **Test:** In tests/system/test_fleet_commission.py, `test_calibration_below_a_withdrawn_delay_asymmetry_is_not_recorded`.
- **Cost:** A calibration that extends beyond its class's interval counts as a correction until it is installed: `commission`
  exits with 1, and records no calibration below it.
