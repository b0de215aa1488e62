# Alerts did not fire for conditions that they name

- **Found by** the independent test of the operator's tools: `operator/alerts_missed`, `operator/dispute_alert_missed`,
  `operator/preemption_alert_never_fires`.
- **Symptom.** No alert for a grandmaster in holdover or with an impossible date, a lost local reference, parents that
  disagree on the UTC offset, a refused grandmaster 1 s off, or a single preemption.
- **Cause.** The rules were tested only on synthetic series written to match them. They named one of three reasons, only
  grandmasters, and a flag that ends once the node is locked again. The preemption alarm lasts exactly the rule's `for`.
- **Fix.** The rules match all those states. `SynctreeUtcOffsetUnknown` fires on the affected nodes with the fewest hops,
  so a tree gives few alerts. `SynctreeClientsPreempted` has no `for`.
- **Tests.** `test_alerts.py` puts running daemons into the condition of each rule, except `SynctreeTimestampsLost` and
  `SynctreeAssuranceUnknown`, which need a faulty NIC and release 0.4.0. Those two have only synthetic series.
- **Cost.** A second cause of an unknown UTC offset, deeper in the same scrape job, fires only once the first has ended.
- **Rejected.** Alerting on every node without a valid offset: one grandmaster would raise thousands of alerts in a fleet.
