# An impossible UTC offset outlasted its report

- **Found by** the independent test of the operator's tools: `operator/impossible_utc_offset_outlasts_its_report`.
- **Symptom.** `impossible_date` stayed after the option was removed.
- **Cause.** The offset was stored before the node rejected it.
- **Fix.** It reaches only the node.
- **Test.** `test_impossible_offset_does_not_outlast_its_report`.
- **Cost.** None.
