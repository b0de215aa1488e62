# The prediction ignored keys that widen the bound

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/plan_predicts_too_low_bound`: peaks of up to 5 times the prediction.
- **Cause:** The model lacked `ns_per_byte`, `ecmp_ns` and `off_s`. It also lacked loss, timestamp bias, the low end
  of uniform jitter, and the second node's bursts on a mutual link.
- **Fix:** Each is modelled. A pause ends a burst only if it has a packet that narrows the bound. In 17 further cases
  with four new seeds (`simulate`), the prediction is 0.99 to 2.6 times the highest peak; it was 0.13 to 1.16.
- **Test:** In tests/system/test_fleet_plan.py, `test_prediction_models_each_key_that_widens_the_bound`.
- **Cost:** chain-9 is predicted at 5,154 ns instead of 4,616, and so over its budget, although its peak was 4,798.
- **Rejected or wrong:** Requiring in each pause a packet as good as in the steady state gave 6,572 ns for chain-9.
