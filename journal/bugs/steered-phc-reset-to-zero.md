# Raw time left its range after a steered PHC was reset to zero

- **Found by** the independent test against outside systems: `specs/steered_phc_reset_to_zero`.
- **Symptom.** The relay was locked and serving, and its clients dropped every reply as malformed.
- **Cause.** Raw time followed the driver's reset, but not the daemon's step that undid it, so it fell by 57 years
  each time.
- **Fix.** After a reset, raw time starts again at the PHC's reading.
- **Test.** `test_relay_serves_after_its_steered_phc_restarts_at_zero`.
- **Cost.** None.
- **Wrong guess.** The first test passed without the fix: the PHC must also have started at zero.
