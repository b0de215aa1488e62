# An edit of `holdover_budget_ns` left a false bound

- **Found by** an independent test of the sweep's fixes, `widened_third_party_holdover_budget.py` and `corrected_limit_after_long_holdover.py`.
- **Symptom.** An error of 44 µs with a bound of 6.8 µs after a third party's budget was widened. 24 µs with 8.6 µs after a
  grandmaster in holdover restarted without its own.
- **Cause.** `SourceLimits` held only whether a budget was declared, and its removal revoked with an error of 0.
- **Fix.** It holds a third party's value. A removal adds `max_steering_ppb` for one horizon, and on a grandmaster for its whole holdover.
- **Elsewhere.** Removing `third_party.max_error_ns` or `no_synctree_ancestor` revoked nothing either.
- **Tests.** `WidenedHoldoverBudgetRevokesTheBound`, `OnlyAWeakerDeclarationCountsAsARevocation`, `RemovedHoldoverBudgetCoversTheWholeHoldover`, `LoadsVersion3`.
- **Cost.** Version 4 of the checkpoint file. A budget that an older file did not store is taken to be unchanged.
  Removing `max_error_ns` revokes even if the announced clockAccuracy is tighter.
