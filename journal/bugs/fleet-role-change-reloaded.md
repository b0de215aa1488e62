# `--apply` was told to reload a changed role

- **Found by:** Independent test of the fixes to the fleet tool.
- **Symptom:** `verify-fleet/role_change_is_told_to_reload`: the reload failed in every run, and ended the roll-out.
- **Cause:** The action considered only the labels of `synctree_limits_info`.
- **Fix:** It also compares the role in `synctree_info`.
- **Test:** In tests/system/test_fleet_commission.py, `test_apply_is_told_if_the_change_needs_a_restart`.
- **Cost:** One more series for each node in the queries of `commission`.
