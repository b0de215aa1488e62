# An adjustment that is cleared unreported is not in the bound (open)

- **Found by** reading the fix for [drivers that clear the adjustment](unknown-driver-clears-adjustment.md).
- **Symptom.** With an oscillator that is 3 ppm off, the rebuilt raw time is 187 ns wrong, and no jump is reported.
- **Cause.** The daemon restores the adjustment every 62.5 ms, and covers the gap only when it sees the carrier change.
  The kernel reports the last requested adjustment, not the device's.
- **Fix.** None.
- **Test.** `AdjustmentThatIsClearedWithoutALinkChangeIsReportedAsAJump`, an expected failure.
- **Rejected, by analysis.** The host clock shows nothing under 0.8 µs. Covering a clearing at every update would grow the
  bound at the oscillator's whole error.
