# A `system_clock` grandmaster ignored an emptied `.utc` file

- **Found by** the independent test of the GNSS fixes: `verify-gnss/empty_utc_file_on_system_clock`.
- **Symptom.** After a full disk, a leap second that tzdata does not list and a restart, it locked 1 s off without an alarm.
- **Cause.** This source dropped the offset's expiry at a start, and with it the mark of an unusable file.
- **Fix.** An unusable file gives an unknown offset, as for the other sources.
- **Test.** `test_system_clock_source_takes_no_offset_from_an_emptied_file`.
- **Cost.** The operator must delete such a file, as the alarm says.
