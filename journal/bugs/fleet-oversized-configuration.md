# `plan` wrote a configuration that the daemon rejects

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/large_server_configuration_is_rejected`.
- **Cause:** Nothing compared its size with the limit of 1 MiB.
- **Fix:** `plan` refuses, and names the server.
- **Test:** In tests/system/test_fleet_plan.py, `test_configuration_above_the_size_limit_of_the_daemon_is_refused`.
- **Cost:** None.
- **Rejected or wrong:** Wider prefixes would admit clients outside the plan.
