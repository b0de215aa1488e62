# The ts2phc unit dropped ts2phc's errors

- **Found by** the independent test of the feeders: `field/ts2phc_stderr_not_piped`.
- **Symptom.** With an expired leap second table, a radio locked 37 s off.
- **Cause.** ts2phc marks a pulse as invalid on standard error, which the unit did not pipe.
- **Fix.** The unit pipes both streams. The feeder repeats errors and unknown lines in its own log.
- **Test.** `test_ts2phc_with_an_expired_table_gives_no_lock`, which runs the unit's whole left-hand command.
- **Cost.** None.
