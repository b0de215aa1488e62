# A local reference over the budget replaced a usable parent

- **Found by** the independent check of recorded reads, by reading the code.
- **Symptom.** With `reference.max_error_ns` above the budget, the node stayed in holdover beside a healthy parent.
- **Cause.** The node followed every healthy reference.
- **Fix.** It follows such a reference only without a usable parent.
- **Test.** `ReferenceOverTheBudgetDoesNotReplaceAUsableParent`.
- **Cost.** None. A reference just within the budget is still preferred.
- **Rejected.** Comparing the reference's present bound: it grows between pulses, so the root would change every second.
