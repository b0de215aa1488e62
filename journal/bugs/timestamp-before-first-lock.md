# A timestamp from before the first lock was converted

- **Found by** the independent check of recorded reads: `history/timestamp_before_first_lock_is_converted`.
- **Symptom.** After 15 updates within 1.5 s, the conversion succeeded. Its bound was true.
- **Cause.** Only the ring of records showed where the first lock was.
- **Fix.** The page has the time of the first lock.
- **Test.** `TimestampBeforeAFirstLockThatLeftTheRingIsRefused`.
- **Cost.** None.
