# A dead standby hid a node that was over the budget below a healthy parent

- **Found by:** Independent test of the operator's tools: `dead_standby_hides_slewing_radio`.
- **Symptom:** A radio held over while it slewed. When its standby died, the only incident named that standby.
- **Cause:** Only an unusable healthy parent counted against a symptom, and this one was usable.
- **Fix:** A node whose reason is `bound_over_budget`, and whose active parent is not impaired, is its own cause.
- **Rejected:** The same rule for every reason. `checking_frequency` after a failover is a symptom of the dead parent.
- **Test:** In tests/system/test_fleet_monitoring.py, `test_dead_standby_does_not_explain_a_wide_bound_below_a_usable_parent`.
- **Cost:** A node that is over the budget for a scrape after its failover has its own incident meanwhile.
