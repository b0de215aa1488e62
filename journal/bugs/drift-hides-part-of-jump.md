# Drift hid a part of a covered jump

- **Found by** the sweep with PHC resets and restored files.
- **Symptom.** After a reset of 36 µs and a gap of 60 s in a relay's page, its radio had a false frequency bound, and later a false bound.
- **Cause.** The relay widened its sets by the deviation from the forecast. Its oscillator had drifted the other way, so the
  jump was larger, and the sets on its two sides proved a false rate.
- **Fix.** The covered jump includes the declared drift and the error of the forecast's rate.
- **Test.** `regressions/restored-page-predates-reset`.
- **Cost.** A wider bound after a deviation under a stopped daemon. Drift of the host's crystal can still hide a part.
- **Wrong guess.** A repeated oscillator epoch from the restored files. A plain crash of the same length fails too.
