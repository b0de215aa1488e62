# A restore of the page and both files hid a corrected limit (partly open)

- **Found by** an independent test of the sweep's fixes, `restored_files_hide_correction.py`.
- **Symptom.** A relay is backed up, gets a false limit, and is restored. A radio below it stays locked 1 ms off, with a bound of 230 µs at most.
- **Cause.** The relay's record matches its configuration, so it repeats its count. Its client takes the new digest for a tightened limit.
- **Fix.** A start from a copy of the state file reports `lacks_record`.
- **Test.** `NewFilesRevokeALaterLimit`.
- **Open.** A file system snapshot keeps the inode, so the relay sees no copy: `KnownFailureSnapshotOfAllFilesHidesALaterLimit`.
  Revoking at every new digest of a new process would discard the calibrations below each restart that tightens a limit. That was not tried.
