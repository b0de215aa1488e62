# One late pulse took a node off its local reference for 15 s

- **Found by** the independent test of the feeders: `field/one_late_pulse_drops_lock`.
- **Symptom.** 16 s of holdover after one timestamp that was 50 µs late.
- **Cause.** Only links dropped their first contradiction.
- **Fix.** A local reference drops its first contradicting pulse in each horizon.
- **Test.** `LocalReceiver.DropsOneWrongPulseButNotTwo`.
- **Cost.** A step shows one pulse later.
