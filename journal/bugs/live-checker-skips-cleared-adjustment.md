# The live checker skipped reads after a cleared adjustment

- **Found by** a live run for a report of failed reads: i40e, an offset of 95 ppm, and a link flap in a pause of 100 s.
- **Symptom.** The trace had no read from an error of 0.5 ms until the daemon resumed, so nothing checked the bound.
- **Cause.** `PageObserver` did not pass the clearable adjustment to `check_reading`, as `libsynctree` does, and so saw a reset.
- **Fix.** It passes that adjustment.
- **Test.** `KeepsCheckingAPageWhoseAdjustmentWasCleared`.
- **Cost.** None.
