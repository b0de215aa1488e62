# `commission` reverted a concurrent `plan`

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/commission_reverts_concurrent_plan`.
- **Cause:** Nothing locked the directory.
- **Fix:** Both hold `flock` on the directory. Readers take no lock, so an `--apply` command can run `status`.
- **Test:** In tests/system/test_fleet_directory.py, `test_plan_is_refused_during_a_rollout_but_status_is_not`.
- **Cost:** The second command exits with 2.
- **Rejected or wrong:** Waiting for the lock: a roll-out can take an hour, and scheduled runs would accumulate.
