# A measurement of a 0.6.0 daemon was recorded under limits that it did not have

- **Found by:** Review of the earlier fixes.
- **Symptom:** A survey with software timestamps was declared for a plan with hardware ones.
- **Cause:** 0.6.0 exports no limits, and the planned ones were assumed.
- **Fix:** No survey is recorded unless both ends export their limits, and no calibration unless every node above
  does. The message says which daemon to upgrade.
- **Rejected:** Taking a successful reload as proof, since it refuses a change of those limits. After a restart, 0.6.0
  restores a survey whatever the limits, and reports it as complete.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_measurement_with_a_released_daemon_is_recorded_only_after_its_upgrade`.
- **Cost:** Such links stay `surveyed` until the upgrade. Existing records are unaffected.
