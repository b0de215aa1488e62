# The feeder refuses a pulse that ts2phc gets after its RMC (open)

- **Found by** the independent test of the leap second fixes: `v-utc/pulse_event_after_rmc`.
- **Symptom.** With RMC 100 ms and the pulse event 150 ms after the pulse, the node never locks, and the log blames a late RMC.
  Release 0.6.0 locks with the right time. Only a mock PHC was run.
- **Cause.** The log gives the NMEA phase when ts2phc handles the event, not at the pulse, so the delay reads as 950 ms.
- **Rejected, not built.** Accepting that phase would also accept an RMC that is 950 ms late, and so a wrong second.
  A sound fix needs the age of the event: the PHC's time minus the pulse's timestamp.
- **Test.** `test_pulse_event_after_a_prompt_rmc_gives_a_lock`, a strict expected failure.
- **Cost.** An upgrade step and a known issue.
