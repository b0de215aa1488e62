# The feeder dropped valid pulses of ts2phc silently

- **Found by** the independent test of the feeders: `field/ts2phc_log_not_recognized`, `field/ts2phc_zero_phc_from_2035`.
- **Symptom.** No lock with linuxptp 4, with a `message_tag`, or from 2035 on a PHC that starts at zero.
- **Cause.** One pattern for one version, and a range check on the offset's magnitude.
- **Fix.** Both formats are parsed, the check is on the two times, and unknown lines are logged.
- **Test.** `test_feeder_reads_each_log_format_of_ts2phc`.
- **Cost.** None.
