# Pulses from before a PHC jump removed its cover

- **Found by** the independent check of recorded reads: `tester-record/queued_pulse_narrows_bound_after_phc_jump`.
- **Symptom.** After a pause, 9.6 µs off with a bound of 115 ns. The healthy receiver then stayed refused.
- **Cause.** A jump discarded queued packets, but not queued pulses.
- **Fix.** After a jump or reset, a local reference takes no pulse for 2.5 s, the greatest age that it accepts.
- **Test.** `LocalReceiver.IgnoresAQueuedPulseFromBeforeAnOscillatorJump`.
- **Cost.** That lock is 2.5 s later.
- **Rejected.** Comparing the pulse's age with the time of the jump: the jump falsifies that age.
