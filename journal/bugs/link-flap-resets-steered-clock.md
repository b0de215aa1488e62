# A link flap counted as a reset of a steered PHC

- **Found by** the independent check of recorded reads: `link_flap_resets_steered_clock`. 0.6.0 passes.
- **Symptom.** On i40e with a crystal 30 ppm off, 17 of 96 flaps started a new epoch, so the node had no holdover.
- **Cause.** After a slower read, the forecast keeps its prediction. Its error omitted a cleared adjustment, so the next check
  saw that drift as a step.
- **Fix.** The prediction's error includes the clearable adjustment. The script now gives 0 of 48.
- **Test.** `ClearedAdjustmentBeforeASlowerReadIsNoReset`.
- **Cost.** On such a driver, a slow read hides a slightly larger jump.
