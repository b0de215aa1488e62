# `check-config` refused a node that locks

- **Found by** the independent test of the operator's tools: `operator/check_config_refuses_lockable_node`.
- **Symptom.** Exit status 2 and a lasting `cannot_lock` alarm on a short surveyed link with a loose `max_asymmetry_ns`.
- **Cause.** The check took the asymmetry limit as a lower limit on the bound, but half the round trip also limits it.
  `max_asymmetry_change_ns` had the same fault.
- **Fix.** The error counts the least of both limits and half of `min_round_trip_ns`, which is 0 if absent. A limit that
  would exceed the budget on a longer path gives a warning.
- **Test.** `test_check_config_says_that_the_node_cannot_lock`, whose surveyed case asserted the wrong verdict.
- **Cost.** A long surveyed link with such a limit gets a warning and `bound_over_budget`, but no `cannot_lock`.
