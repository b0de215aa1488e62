# A restored `.utc` file brought back a corrected UTC offset

- **Found by** an independent test of the operator's tools, as a lead without a script.
- **Symptom.** An offset of 38 was reported, backed up, corrected to 37, and restored. A grandmaster on the system clock then took
  a lease with 38, and so had a TAI that was 1 s off. `source = "system_clock"` also marks its offset as valid.
- **Cause.** Only the state file had a check for copies.
- **Fix.** The file holds its identity in a `#file_id` comment. A copy gives an unknown offset, unless it has the
  configured one and no announced leap second: then it claims no more than a start without a file does.
- **Tests.** `UtcOffset.CopiedFileGivesOnlyTheConfiguredOffset` and `test_restored_file_does_not_return_a_corrected_offset`.
- **Cost.** After the restore of a true offset other than the configured one, it must be reported or configured once.
- **Not covered.** A snapshot, a file of 0.6.0, and one that was written in place on a full disk, which has no such comment:
  `KnownFailureSnapshotOrCopyWithoutAFileIdReturnsACorrectedOffset`.
