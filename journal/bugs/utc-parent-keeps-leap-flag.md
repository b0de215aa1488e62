# A parent on UTC was converted with the offset from before a leap second

- **Found by** the independent test of the clients: `clients/utc_parent_locks_1_s_off_after_leap`.
- **Symptom.** A radio below ptp4l locked 1 s off.
- **Cause.** ptp4l keeps its flag and offset after the leap second, and the conversion ignored the flag.
- **Fix.** A leap flag outside the last month of a half-year makes such a parent's timescale ambiguous.
- **Test.** `ParentOnUtcIsRefusedWhileItKeepsTheFlagOfAPastLeapSecond`.
- **Cost.** No lock until the parent clears the flag.
