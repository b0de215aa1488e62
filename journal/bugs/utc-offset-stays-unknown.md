# A wrong date, or a start near midnight, left the UTC offset unknown

- **Found by** the independent test of the reference fixes: `verify-reference/utc_offset_stays_unknown`.
- **Symptom.** `utc_offset_unknown` and no lock, on a `system_clock` grandmaster that started 4 s into July, and on a radio with
  `--leap-s` after two pulses with a wrong year.
- **Cause.** The first sample did not count as an observation of the clock. One sample with another date replaced the state.
- **Fix.** A clock that is declared to be true time counts as observed from the start. The state from before a jump of the date
  is restored when the date returns.
- **Tests.** `UtcOffset.ContinuousClockThatStartsNearMidnightKeepsTheConfiguredOffset`, `WrongDatesLeaveNoTrace`.
- **Limit.** The script's `wrong_date` case still fails: after a date in the future, gpsd 3.22 reports no pulse until it is restarted.
  With a new gpsd, the case fails before this fix and passes after it.
