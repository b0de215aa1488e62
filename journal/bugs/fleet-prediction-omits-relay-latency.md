# `plan` predicted too narrow a bound for a deep drifting chain

- **Found by:** Review of the fix for the publication latency.
- **Symptom:** In `simulate`, eight hops at 200 ppb/s peaked 8% above the prediction, and 14 hops at 1,000 ppb/s 27%.
- **Cause:** The excess was proportional to the depth. The model counted the age of a relay's newest exchange once for a
  chain, but every relay serves a set that has grown since then.
- **Fix:** Each relay adds the growth of one more period. That count fits 18 simulated chains (1 to 14 hops, 4 to 64 Hz,
  six oscillators), whose peaks below a relay are 0.42 to 1.04 times the prediction. A single hop is unchanged, and up
  to 29 ns above it.
- **Test:** In tests/system/test_fleet_plan.py, `test_prediction_covers_a_deep_chain_with_a_high_drift`.
- **Cost:** The prediction for a chain of crystals at 4 Hz is up to half as wide again.
