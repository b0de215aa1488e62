# The first lock after a PHC reset changed the error by more than 100 ppm

- **Found by** the sweep, and the independent test against outside systems: `specs/relock_after_phc_reset_steps`.
- **Symptom.** With a wide budget and a one-way queue, the error changed by 1 ms in 0.26 s between two successful
  reads.
- **Cause.** Nothing related the first lock of an epoch to the last time of the previous one.
- **Fix.** The page refuses that lock until 100 ppm of the time since the reset covers the sum of both bounds.
- **Test.** `regressions/relock-after-phc-reset` and `regressions/restart-after-phc-reset`.
- **Cost.** At most 0.1 s for a locked node at a budget of 5 µs, which its new measurement takes anyway. The wait ends
  after 20 s, because the bound of a long holdover would otherwise prevent a lock for many minutes. `known-failures/wide-relock-after-phc-reset`
  shows what remains.
- **Rejected.** Carrying the old time across on the host clock would shorten the wait, but rests on a crystal without
  declared limits.
- **Failed attempt.** The first version kept the old bound only in memory, so a restart ended the wait.
