# Readers and a starting daemon believed a damaged page

- **Found by** the independent test of clients and outputs, and the design review:
  `clients/partial_truncation_reads_as_valid`.
- **Symptom.** After a truncation to 200 bytes, reads succeeded in the same epoch, 57 years back.
- **Cause.** Only the magic was checked, and a zeroed ring is a valid one.
- **Fix.** Records, adjustments and the forecast have checksums, in bytes that were unused. A mark near the start of
  the page says so, and lapses if an earlier release continues the page. A starting daemon replaces a damaged page,
  and erases the magic of a short file.
- **Tests.** `PartialTruncationGivesNoOtherReading`, `DamagedRecordFailsReadsAndIsNotContinued` and
  `PageThatAnEarlierReleaseContinuedIsRead`.
- **Cost.** Two or three checksums for each read; see docs/reader-api.md.
- **Rejected.** An end marker shows a truncation, but not an overwrite.
