# A restarted grandmaster forgot its UTC offset, its corrections and a possible step

- **Found by** the independent test of the operator's tools: `operator/utc_correction_after_restart` and
  `operator/grandmaster_restart_loses_utc_offset`; the rest by a design review.
- **Symptom.** An offset corrected across a restart was slewed for three hours, with no withdrawal. The page's offset became
  37. Holdover resumed on a clock that had shown an impossible date.
- **Cause.** The page was restored only with `holdover_budget_ns`, a correction had to be exact, and the flag and the
  withdrawal count were in memory.
- **Fix.** All are taken from the page: the offset, the flag from its unlock reason, and the count from its epoch, which each
  correction increments.
- **Test.** `GrandmasterLease.RestartKeepsTheUtcOffsetAndRecognizesItsCorrection`,
  `GrandmasterLease.RestartDoesNotResumeHoldoverAfterAnImpossibleDate`.
- **Cost.** The first restart after a `reset-clock` withdraws once without need.
