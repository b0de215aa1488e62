# `plan` predicted too narrow a bound for a crystal

- **Found by:** Independent test of the operator's tools.
- **Symptom:** In `simulate`, jitter-free links peaked 22% to 51% above the prediction with the default oscillator,
  and at up to three times it with a wander of 2,000 ppb.
- **Cause:** The growth was counted only between exchanges. It omitted the latency of a short exchange and the age of
  a page record. Jitter and good oscillators hid that.
- **Fix:** The peak includes both, once for each chain. In 18 plans (1 and 3 hops, 2 to 128 Hz, three oscillators),
  the peak is 0.43 to 1.02 times the prediction. The coefficients were chosen on those plans.
- **Rejected:** Adding one period at each hop, and the record's age once. One hop stayed 20% above its prediction.
- **Test:** In tests/system/test_fleet_plan.py, `test_prediction_covers_the_growth_of_a_crystal`.
- **Cost:** The prediction for a crystal at 2 Hz is about twice its peak.
