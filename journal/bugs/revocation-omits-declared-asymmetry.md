# A revocation did not cover a false delay_asymmetry_ns

- **Found by:** the sweep with operations, `--seed 3001` index 1151 and `--seed 3002` index 1668.
- **Symptom:** a false `delay_asymmetry_ns` of 17.7 µs was admitted by a wider `max_asymmetry_ns`. Until the link's
  next set, the node was 18.6 µs off with a bound of 5.9 µs.
- **Cause:** a revoked path widened the checkpoint by the link's round trip, because no true delay is negative. A
  declared asymmetry moves the time by its full value, which can be more.
- **Fix:** the widening adds the earlier `delay_asymmetry_ns`, for a removed parent too.
- **Test:** `RevocationTest.BoundCoversAFalseAsymmetryAboveTheRoundTrip`.
- **Cost:** that much more bound between the revocation and the next reply.
