# The plan gave the bound of a standby

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/plan_predicts_bound_of_unused_parent`: 354 ns for a radio at 3,388 ns.
- **Cause:** The daemon's 80% threshold was applied to an upper estimate.
- **Fix:** A route also has a lower estimate. The plan takes the widest route that the node can stay on, limited to
  the bound at which it would leave.
- **Test:** In tests/system/test_fleet_plan.py,
  `test_prediction_covers_a_first_parent_that_only_a_long_link_would_demote`.
- **Cost:** Wider predictions for such classes.
