# A standby that could not keep a lock counted as usable

- **Found by** the independent test of the operator's tools: `operator/drain_costs_client_its_lock`,
  `operator/over_budget_standby_raises_no_alert`.
- **Symptom.** `drain` succeeded, and the radio was in holdover 16 s after the drained node stopped. Its standby, at 50
  times the budget, was shown as `usable` and raised no alert.
- **Cause.** A source is usable if its set, intersected with the checkpoint, is within the budget. Any wide set passes
  while another parent feeds the checkpoint. The selector ranked "not draining" above "within the budget by itself".
- **Fix.** The draining flag decides only between sources that are within the budget by themselves. The status gives any
  other standby the condition `bound_over_budget`, which the alert rules and the fleet tool already report.
- **Tests.** `FailoverTest.DrainKeepsAClientUntilItsAlternateIsWithinTheBudget` and
  `FailoverTest.DrainDuringABurstKeepsAClientWhoseAlternateIsOverTheBudget`.
- **Cost.** `drain` waits for a client whose standby is congested or not surveyed yet. `sweep --count 2000 --seed 771203`
  has 44 missed locks and no unsafe schedule, both with and without the change.
- **Rejected.** Only swapping the two criteria: during a burst neither parent is within the budget, so the client would
  still move to the useless one. Changing `Candidate`'s own condition: the checkpoint must keep the lock after a failover
  while the new parent's set narrows.
