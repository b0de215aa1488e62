# A stale UTC offset became valid on the second day after a leap second

- **Found by** the independent test of the clients: `tester-clients/stale_leap_flag_is_valid_on_second_day`.
- **Symptom.** Below a ptp4l that kept its flag and offset, a new radio sent chronyd samples that were 1 s off.
- **Cause.** A flag was distrusted for one day only.
- **Fix.** A flag before the last month makes the offset invalid, unless the node has seen that offset without it in this
  half-year.
- **Test.** `LeapSecondTracker.EarlyFlagCountsOnlyOnTheLastDayOfTheHalfYear`.
- **Cost.** A node that starts below a flag that is set months early has no valid offset until that month. In that month, a
  flag of the previous leap second cannot be told from a new one.
