# Slow PHC reads cause false jumps

- **Found by** the independent test of the PHC fixes: `verify-phc/slow_phc_read_causes_false_jumps`.
- **Symptom.** With reads of 0 to 12 µs, 5 of 16 radios lose their lock in the first 50 s; with 0 to 60 µs, 12 do. 0.6.0 passes.
- **Cause.** From reading: the monitor keeps a young forecast for seconds, but counts its rate error for at most 1 s.
- **Fix and tests.** See [the later entry](slow-phc-reads-keep-a-young-forecast.md).
