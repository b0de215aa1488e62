# `check-config` accepted a node that never locks

- **Found by** the independent test of the operator's tools: `operator/check_config_accepts_unlockable_node`.
- **Symptom.** With `max_wander_ppb = 500000` and the default budget: "valid", no alarm and no lock.
- **Cause.** The check had no term for the growth of the bound.
- **Fix.** It adds the growth by `max_wander_ppb`, and a grandmaster's `max_steering_ppb`. An excess in the 15 ms before a
  record takes effect is an error. An excess in the 125 ms before the next record is a warning.
- **Test.** `test_check_config_counts_the_growth_between_updates`.
- **Cost.** None.
- **Rejected.** An error at 125 ms: such a node is locked for part of the time.
