# No critical alert showed a refused receiver

- **Found by:** Independent test of the operator's tools (`dispute_alert_misses_receiver`).
- **Symptom:** A radio's receiver stepped by 5 ms beside a healthy parent, and only the warning of an outage fired. The
  fleet's incidents had the same gap.
- **Cause:** No metric had the local reference's condition.
- **Fix:** The gauge `synctree_local_reference_disputed` raises `SynctreeDisputed`, and the incident `disputed`.
- **Test:** `test_metrics_show_a_disputed_receiver`, `test_each_rule_fires_on_its_condition_alone` and
  `test_disputed_receiver_is_a_critical_incident`.
- **Cost:** One series for each node with a receiver.
