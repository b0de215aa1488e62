# A truncated row gave `replay` a hugely negative round trip

- **Found by:** Independent test of the operator's tools.
- **Symptom:** It printed that value and no suggestion, with exit status 0.
- **Cause:** A truncated timestamp is a valid integer.
- **Fix:** A row whose round trip is below -1 s is an error that names its line.
- **Test:** In tests/system/test_replay.py, `test_bad_csv_names_its_line`.
- **Cost:** None.
