# `plan` accepted 16 parents beside a receiver

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/plan_accepts_16_parents_with_receiver`: the daemon rejected the configuration.
- **Cause:** The daemon counts a local reference as one of its 16 sources.
- **Fix:** The row is an error.
- **Test:** In tests/system/test_fleet_plan.py, `test_receiver_counts_towards_the_parent_limit`.
- **Cost:** None.
