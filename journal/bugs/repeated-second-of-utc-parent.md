# Timestamps of a repeated second were used

- **Found by** the independent test of the clients and connectors: `t-clients/first_lock_in_repeated_second` and
  `t-clients/tai_offset_edit_never_relocks`.
- **Symptom.** A radio whose first lock fell in the inserted second of a ptp4l on UTC stayed 1 s off. A running radio got a
  bound of 1 s, and no lock for 14 minutes after the edit of `tai_offset_s`.
- **Cause.** A leap flag made the timescale ambiguous only from midnight on, but the parent stamps 23:59:59 twice.
- **Fix.** With a leap flag, a parent that stamps UTC gives `ambiguous_timescale` within 2 s of that midnight.
- **Tests.** `NoFirstLockInTheRepeatedSecond`, `RepeatedSecondKeepsTheBoundAndTheEditedDeclarationRelocks`.
- **Cost.** Holdover begins 2 s before the leap second. Below ptp4l 4.2 with a valid offset, the lock was back 3 s after it.
- **Not examined.** The tester suspects that any short step, followed by silence and a repair, leaves such a wide bound,
  because rule 9 measures from a set with less than 1 s of data.
