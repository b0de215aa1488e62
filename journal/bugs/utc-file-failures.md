# A failed write or read of the `.utc` file lost a leap second

- **Found by** the independent test of the operator's tools: `operator/utc_file_is_not_saved_again`; and that of the
  packages: `packages/unreadable_utc_file_is_not_logged`.
- **Symptom.** TAI was 1 s off after a reboot.
- **Cause.** A failed write counted as done, and an unreadable file as empty.
- **Fix.** The write is repeated. An unusable file is logged and kept, and the offset is unknown until it is reported.
- **Test.** `FailedWriteIsRepeated`, `DamagedFileIsKeptAndGivesNoOffset`.
- **Cost.** None with a reported offset.
