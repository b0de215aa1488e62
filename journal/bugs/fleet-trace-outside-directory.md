# The plan directory needed the original delay trace

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/plan_directory_needs_trace_file`. A comment line in a trace also gave a traceback.
- **Cause:** The stored classes had the trace's absolute path.
- **Fix:** The directory has a copy, named by its digest.
- **Test:** In tests/system/test_fleet_directory.py, `test_directory_has_its_own_copy_of_a_delay_trace`.
- **Cost:** None.
