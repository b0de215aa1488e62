# A grandmaster's corrected limit covered only 15 s of its holdover

- **Found by** the sweep, `--seed 260012` index 1280.
- **Symptom.** An error of 110 µs with a bound of 85 µs, after a restart with a corrected `max_offset_ppb`.
- **Cause.** The revocation added the change of the limit for one horizon. The holdover had lasted longer.
- **Fix.** It adds the time since the reference was last healthy, which the checkpoint file keeps. Without that record, it counts from the boot.
- **Test.** `CorrectedOffsetLimitCoversTheWholeHoldover`.
- **Cost.** Widening a frequency limit during a holdover widens the bound more.
