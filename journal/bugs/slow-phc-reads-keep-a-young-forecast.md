# Slow PHC reads caused false jumps, and hid a second reset

Found by the independent test of the PHC fixes: `verify-phc/slow_phc_read_causes_false_jumps` and
`verify-phc/second_reset_is_missed_by_new_forecast`. With reads of 0 to 60 µs and no fault, 12 of 16 radios lost their lock
to an `oscillator_jump`. A reset of 22 to 33 µs that came 1 to 2 s after another left a locked node with a bound of 2 µs.

**Cause.** `OscillatorMonitor` ignored a measurement that was wider than the forecast, but left the rate error out of the
forecast's width. After one fast read, a forecast with a rate error of up to 270 ppm stayed for seconds. The check
tolerated that error for 1 s, which hid the reset, and took the rest of it for a jump. Also, `measure_host_offset`
counted the duration of the read twice.

**Fix.** The comparison includes the rate error. If the prediction is still the narrower one, it takes the place of the
measurement, so a running daemon's forecast is never older than one check. That left 4 missed resets in 170 trials,
and counting the read once left none in 190.

**Rejected.** Only adding the rate error. After one fast read among slow ones, the forecast could still be older than 1 s.

**Tests.** `OscillatorMonitorTest.SlowReadsAfterAFastReadAreNoJump` and `SlowReadsAfterAResetDoNotHideTheNextReset`;
`HostOffsetTest.WidthCountsTheOscillatorReadOnce`.

One read in those trials still had a false bound, because [it was slow itself](slow-read-hides-jump.md).

**Cost.** None known.
