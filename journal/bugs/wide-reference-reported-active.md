# A local reference over the budget was reported as active beside the parent

- **Found by** the independent test of the server and fleet fixes: `wide_reference_reported_active`.
- **Symptom.** The status showed both as active. The fleet tool takes an active receiver for a source of the lock, and then retains no link.
- **Cause.** A regression of wide-reference-replaces-parent.md: `active` was derived from the condition alone.
- **Fix.** It also needs that no parent is active. The gauge `synctree_local_reference_usable` keeps `SynctreeReferenceLost` and `reference_unusable`
  from reporting the healthy receiver. Both work as before for a daemon without that gauge.
- **Tests.** `test_receiver_over_the_budget_is_usable_but_not_active`, `test_inactive_receiver_is_an_incident_unless_it_is_usable` and
  `test_each_rule_fires_on_its_condition_alone`.
- **Cost.** One series for each node with a local reference.
