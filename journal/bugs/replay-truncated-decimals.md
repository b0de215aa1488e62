# `replay` read truncated decimal seconds as a timestamp

- **Found by:** Independent test of the fixes to the fleet tool.
- **Symptom:** `verify-fleet/replay_truncated_row`: a round trip of -57 ms, and no suggestion.
- **Cause:** A truncated fraction never lowers the round trip to the limit of -1 s.
- **Fix:** A last row without a line end is skipped if it ends in a timestamp that is shorter than another of its
  column.
- **Rejected:** An error, because a complete file that omits trailing zeros looks the same.
- **Test:** In tests/system/test_replay.py, `test_last_row_with_truncated_decimals_is_skipped`.
- **Cost:** Such a complete file can lose its last exchange.
