# A local reference over the budget replaced a usable parent

- **Found by** the independent check of recorded reads, by reading the code.
- **Symptom.** With `reference.max_error_ns` above the budget, the node stayed in holdover beside a healthy parent.
- **Cause.** The node followed every healthy reference.
- **Fix.** It follows such a reference only without a usable parent.
- **Test.** `ReferenceOverTheBudgetDoesNotReplaceAUsableParent`.
- **Open.** A reference just within the budget is still preferred, and its growth between pulses costs the lock (`reference_near_budget_replaces_parent`).
  A fix needs a stable limit on that growth, and was not attempted. Expected failure: `KnownFailureReferenceJustWithinTheBudgetReplacesAUsableParent`.
- **Rejected.** Comparing the reference's present bound: it grows between pulses, so the root would change every second.
