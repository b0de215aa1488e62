# Configurations named a key that had been rotated out

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/rotated_key_breaks_configurations`.
- **Cause:** `active_key_id` was the constant 1.
- **Fix:** It is the only key of sa.cfg, or the one that `plan --active-key-id` has selected. `--apply` skips a node
  that signs with another key.
- **Test:** In tests/system/test_fleet_directory.py, `test_configurations_follow_each_step_of_a_key_rotation`. In
  tests/system/test_fleet_commission.py, `test_rollout_skips_a_node_that_its_configuration_would_disconnect`.
- **Cost:** None.
- **Rejected or wrong:** Taking the highest ID: in step 1 of a rotation, not every node has that key yet.
