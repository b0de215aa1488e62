# The fleet's monitoring omitted flapping and a lasting frequency check

- **Found by:** Review of the fleet tool.
- **Symptom:** A standby that stayed in `checking_frequency` was shown as healthy, and no alert fired for a node that
  kept changing its parent.
- **Cause:** The fleet's rules drop the single-node alerts for both, and nothing replaced them.
- **Fix:** After 5 minutes, the condition is a `source_unusable` incident. `SynctreeNodesFlapping` counts the flapping
  nodes.
- **Test:** In tests/system/test_fleet_monitoring.py, `test_frequency_check_is_an_incident_only_if_it_lasts` and
  `test_flapping_nodes_raise_one_alert`.
- **Cost:** One range query over every node each minute.
