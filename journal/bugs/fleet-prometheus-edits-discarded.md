# Edits of prometheus.yml were discarded

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `commission` removed an added `alerting` section, so no alert was delivered.
- **Cause:** Every run wrote the file, which does not depend on the plan.
- **Fix:** It is written only if absent or empty. alerts.yml says that it is replaced.
- **Test:** In tests/system/test_fleet_directory.py, `test_edits_of_the_prometheus_configuration_are_kept`.
- **Cost:** None.
