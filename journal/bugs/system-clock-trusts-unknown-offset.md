# A `system_clock` grandmaster trusted an offset that was stored as unknown

- **Found by** reading the code.
- **Symptom.** With such a `.utc` file, as after a leap second that the clock did not take, a restart locked without `utc_offset_unknown`.
- **Cause.** This source drops the offset's expiry at a start, and dropped `is_known` with it unless the whole file was unusable.
- **Fix.** It keeps the stored state whenever the offset is unknown.
- **Test.** `test_system_clock_source_takes_no_offset_that_is_marked_unknown`.
- **Cost.** A restart no longer ends the alarm. The operator must delete the file, as the alarm says.
- **A corrected date.** An independent test of the daemon (`utc_matrix`) found that a date that is set back across a possible leap second raises
  the alarm for good, and that docs/operations.md named only a remedy that this source rejects. It now names the deletion.
  With that script, a grandmaster that started 400 days ahead locked after the correction, a stop, the deletion and a start.
