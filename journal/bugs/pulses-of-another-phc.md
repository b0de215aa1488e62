# Pulses of another PHC were accepted

- **Found by** the independent test of the feeders: `field/pulses_of_another_phc`.
- **Symptom.** Nodes locked 0.3 s off.
- **Cause.** A pulse did not name its clock.
- **Fix.** It carries the PHC's index, which the daemon compares with its own. The feeder refuses a clock whose index it
  cannot find.
- **Test.** `test_feeder_refuses_a_doubtful_pulse_of_ts2phc`.
- **Cost.** None.
