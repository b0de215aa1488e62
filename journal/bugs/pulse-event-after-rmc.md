# The feeder misjudged a pulse that ts2phc got late

- **Found by** the independent test of the leap second fixes: `v-utc/pulse_event_after_rmc`.
- **Symptom.** With RMC 100 ms and the pulse event 150 ms after the pulse, the node never locked, and the log blamed a late RMC.
  With the event over 500 ms after RMC, the next second passed as a prompt one. Only a mock PHC was run.
- **Cause.** The log gives the NMEA phase when ts2phc handles the event, not at the pulse, so the delay read as 950 ms.
- **Fix.** After each pulse, the feeder asks the daemon for the PHC minus the system clock. That gives the age of the next event,
  and so the true delay of RMC.
- **Rejected.** Accepting that phase, which would also accept an RMC that is 950 ms late. Reading the PHC in the feeder, which
  needs a further permission. Asking before each pulse, which doubles the wait for a paused daemon.
- **Wrong guess.** Every doubtful pulse first counted as a late RMC. After a step of the PHC, one pulse has a wrong age, and a
  corrected receiver then stayed refused.
- **Tests.** `test_pulse_event_after_a_prompt_rmc_gives_a_lock`, `LatePulseEventIsUsedExactlyIfItsSecondIsRight`.
- **Cost.** One more request a second. The first pulse of a feeder is judged without its age. ts2phc 4.4 really takes the
  next second, and needs a negative `ts2phc.nmea_delay`.
