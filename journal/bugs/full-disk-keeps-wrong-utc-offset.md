# On a full disk, a start restored a corrected UTC offset

- **Found by** the independent test of the operator's tools: `tester-operator/full_disk_keeps_wrong_utc_offset`.
- **Symptom.** A grandmaster locked 1 s off after a restart, without any alarm.
- **Cause.** A failed write of the `.utc` file was only logged and repeated.
- **Fix.** If a start would take another offset, the file is overwritten in place. If that write fails too, the file is empty, which
  gives an unknown offset. If even the truncation fails, the daemon raises `utc_file_outdated`.
- **Rejected.** Deleting the file: the configured offset may be the wrong one.
- **Tests.** `UtcOffset.CorrectedOffsetReplacesTheFileWithoutRoomForACopy`, `test_outdated_file_raises_an_alarm_until_it_is_written`.
- **Cost.** With an emptied file, a grandmaster on the system clock needs the offset again.
