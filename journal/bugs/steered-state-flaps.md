# The state of a steered node flapped at 16 Hz

- **Found by** the independent check of recorded reads: `steered_state_flaps_at_16_hz`.
- **Symptom.** On i40e with a crystal 50 ppm off, the state changed 640 times in 20 s.
- **Cause.** Readers add the error of a cleared adjustment, a sawtooth of 62.5 ms, but the decision to lock omitted it.
- **Fix.** That decision includes its peak, for an update that is up to 7.5 ms late.
- **Test.** `LockNeedsRoomForThePeakOfTheOutputError`.
- **Cost.** A node whose peak exceeds its budget stays in holdover with `bound_over_budget` after [its first lock](steered-node-never-locks.md).
  A later update can still interrupt a lock near the budget.
