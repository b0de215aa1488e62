# The plan ranked parents without clockAccuracy

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/plan_ignores_grandmaster_accuracy`.
- **Cause:** The ranking lacked that key of the daemon's.
- **Fix:** Routes rank by the bound's class, clockAccuracy, then order.
- **Test:** In tests/system/test_fleet_plan.py, `test_clock_accuracy_ranks_above_the_order_of_the_parents`.
- **Cost:** None.
