# `replay` rejected a decimal comma in an ignored column

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/replay_splits_at_every_separator`.
- **Cause:** Each row was split at commas, semicolons and tabs alike.
- **Fix:** The header's most frequent separator is the only one.
- **Test:** In tests/system/test_replay.py, `test_only_the_separator_of_the_header_splits_a_row`.
- **Cost:** A file that mixes separators is an error.
