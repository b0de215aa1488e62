# `commission` reported an interface as adopted that the plan already had

- **Found by:** Review of the fleet tool.
- **Symptom:** With a directory of 0.6.0, it printed "Planned the running interface" for a node whose inventory names
  one. The configurations were correct.
- **Cause:** Only `plan` fills `bound_addresses`, and the notice did not compare the running interface with the planned
  one.
- **Fix:** Such a node is skipped, and the notice needs a difference.
- **Test:** In tests/system/test_fleet_commission.py, `test_interface_of_the_inventory_is_not_reported_as_adopted`.
- **Cost:** None.
