# The flag of a past leap second was ignored beside an impossible UTC offset

- **Found by** the independent test of the leap second fixes: `v-utc/leap_flag_with_impossible_offset`.
- **Symptom.** With `tai_offset_s = 37` below a ptp4l 3.1.1 that kept leap61 and announced the offset 0, a radio locked 1 s off.
- **Cause.** An impossible offset accepted the declaration before the flag was read. The undeclared case already refused it.
- **Fix.** With an impossible offset, a stale flag gives `ambiguous_timescale`.
- **Test.** `StaleLeapFlagWithAnImpossibleOffsetIsRefusedUntilItIsCleared`.
- **Cost.** Such a parent stays refused after the edit of `tai_offset_s`, until its flag is cleared.
- **Rejected.** Taking 37 for the impossible offset, which would accept an outdated declaration at the second leap second.
- **Limit.** ptp4l 4.2 and ptpd clear the flag and announce 1. A node that starts later still locks 1 s off, as the README states.
  Its expected failure is `KnownFailureLeapSecondWithAClearedFlagAndAnImpossibleOffsetIsNotSeen`.
