# The scenario commissioned links that `commission` never changes

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/scenario_replaces_declared_minimum`. It also removed the window of a route that can change.
- **Cause:** The lab's `commissioned` was global.
- **Fix:** A link class has the key `commissioning`, which the plan sets.
- **Test:** In tests/system/test_fleet_plan.py, `test_scenario_commissions_only_what_commission_does`.
- **Cost:** None.
