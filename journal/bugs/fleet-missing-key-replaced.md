# A missing key was replaced silently

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/commission_replaces_missing_key`.
- **Cause:** Any directory without sa.cfg counted as a first plan.
- **Fix:** A key is generated only if no configuration in the directory uses one.
- **Test:** In tests/system/test_fleet_directory.py, `test_key_is_never_replaced`.
- **Cost:** `plan` and `commission` need read access to the key.
