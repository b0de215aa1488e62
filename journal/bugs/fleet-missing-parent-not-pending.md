# A node that lacked a planned parent was not pending

- **Found by:** Independent test of the fixes.
- **Symptom:** `verify-links/missing_parent_is_not_pending`: "0 pending" for a radio with one of its two parents.
- **Cause:** Only links that were both planned and running were compared.
- **Fix:** A missing parent makes the node pending.
- **Test:** In tests/system/test_fleet_commission.py, `test_node_that_lacks_a_planned_parent_is_pending`.
- **Cost:** None.
