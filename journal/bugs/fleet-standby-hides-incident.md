# A dead standby absorbed another outage

- **Found by:** Independent test of the fleet tool.
- **Symptom:** `fleet/dead_standby_hides_incident`.
- **Cause:** Any impaired parent explained a node.
- **Fix:** A node that cannot use a healthy parent is its own cause, unless the condition comes from above that
  parent.
- **Test:** In tests/system/test_fleet_monitoring.py,
  `test_dead_standby_does_not_explain_the_loss_of_a_healthy_parent`.
- **Cost:** If two parents fail together, their clients can be incidents until both have been scraped.
