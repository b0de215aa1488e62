# A 0.6.0 node without a recorded survey was never pending

- **Found by:** Independent test of the operator's tools: `old_daemon_is_never_pending`.
- **Symptom:** After a plan corrected `max_asymmetry_ns`, `commission --apply` reported 0 pending and exited with 0. The radio stayed
  locked 1.5 ms off with a bound of 0.4 ms. A 0.6.0 grandmaster was always skipped.
- **Cause:** Unknown limits were taken from the plan, unless the node had a recorded survey or an earlier `--apply`.
- **Fix:** Every node that exports no limits is pending until `--apply` has installed the present ones, and `commission` exits
  with 1 meanwhile, also without `--apply`. The message for a deferred 0.6.0 server says that corrections wait too.
- **Rejected:** Letting a correction through to such a server. The file that carries it also sets the interface, whose running
  value is unknown: see fleet-released-server-changes-interface.md. Counting every unapplied 0.6.0 client as one that may declare a
  survey: a ring without surveys would wait for itself.
- **Test:** In tests/system/test_fleet_commission.py, `test_released_daemon_without_a_record_is_pending_until_it_is_applied` and
  `test_deferred_correction_of_a_released_grandmaster_is_reported`. `test_refuted_links_of_a_released_daemon_survey_again_in_turn`
  had expected exit status 0 with two unconfirmed 0.6.0 grandmasters; it now expects 1, and checks the applied nodes.
- **Cost:** One reload of each 0.6.0 node. With a 0.6.0 grandmaster above commissioned links, `commission` exits with 1 until its upgrade.
