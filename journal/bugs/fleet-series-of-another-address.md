# Series of another address described a node

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/commission_reads_survey_of_old_address`. Two plans with equal names in one Prometheus were
  merged too.
- **Cause:** Series were matched by the label `node` alone.
- **Fix:** `commission` and `status` ignore a series whose `instance` has another IP address than the planned one.
- **Test:** In tests/system/test_fleet_monitoring.py, `test_series_of_another_address_do_not_describe_a_node`.
- **Cost:** None.
