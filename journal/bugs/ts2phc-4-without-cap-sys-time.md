# The ts2phc unit never locked with linuxptp 4.2, or locked 1 s off

- **Found by** the independent test of the clients and connectors: `t-clients/ts2phc_4_nmea_delay_without_cap_sys_time`.
- **Symptom.** A prompt RMC was refused as late. One that was 700 ms late passed if the system clock was 100 ms slow.
- **Cause.** ts2phc 4 reads the arrival time of RMC with a call that needs CAP_SYS_TIME, and ignores the failure. Its
  `nmea delay` is then the negated time in the sentence, so the feeder measured only the phase of the system clock.
  The written log lines of the tests had the value that ts2phc logs as root.
- **Fix.** For such a value, the arrival time is the log time of the last RMC sentence, if that has the same time within the
  minute. Otherwise the pulse is counted from the previous ones, or refused with its own message.
- **Test.** `test_feeder_measures_the_rmc_delay_of_ts2phc_4_without_cap_sys_time`.
- **Rejected.** CAP_SYS_TIME for the unit, which would let it set the system clock.
- **Cost.** None known.
