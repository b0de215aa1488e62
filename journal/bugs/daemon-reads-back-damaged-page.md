# The daemon took its own state from a damaged page

- **Found by** the independent check of recorded reads, and the design review: `history/truncated_page_missteers_phc`,
  `history/overwritten_page_resets_clock`.
- **Symptom.** A truncated page moved a steered PHC by 6 µs with a bound of 140 ns. An overwritten one caused a false
  reset.
- **Cause.** The adjustment log existed only on the shared page, and damage to it alone even entered the backup.
- **Fix.** The daemon and its workers read only the private copy. Each change goes to both, and any difference
  replaces the file.
- **Test.** `DamagedAdjustmentLogDoesNotReachTheWriter`.
- **Cost.** None.
- **Rejected.** Repairing the page before each use only narrows the window.
