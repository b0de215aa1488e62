# Drift during a preempted PHC read counted as a reset

- **Found by** a review of the jump detection for false results under load. Only the unit test has shown it.
- **Symptom.** The check reported a reset of a healthy PHC if the last of its repeated reads was preempted for long.
- **Cause.** The measured offset held at the instant of the PHC read, but was compared with the forecast for the end of the measurement. At 20 ppm, 50 ms between them is 1 µs, twice the noise margin.
- **Fix.** The interval grows on each side by 200 ppm of the measurement's duration.
- **Test.** `CoveredJumpTest.DriftDuringAPreemptedReadIsNotAReset`.
- **Cost.** 1 ns of detection threshold for a read of 5 µs.
