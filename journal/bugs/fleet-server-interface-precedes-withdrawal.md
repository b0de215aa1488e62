# A server changed its interface while its clients still declared their surveys

- **Found by:** Review of the fix for a retained survey.
- **Symptom:** On recorded metrics, a client kept its `min_round_trip_ns` for the new route until its own wave, or
  indefinitely if `--apply` failed.
- **Cause:** Waves put parents first.
- **Fix:** The server is deferred until a scrape of every planned or retained client shows the withdrawal. A 0.6.0
  client counts once `--apply` has installed its limits. A deferred server still withdraws its own surveys of servers
  that are no earlier in the roll-out, with a configuration that keeps its running interface. Every ring has such a link.
- **Rejected:** Waiting for every client without that step, which deadlocks a ring. Waiting only for scraped clients of
  later waves, which left a ring peer and an unscraped client with their surveys.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_server_changes_its_interface_after_its_clients_withdraw_their_surveys`,
  `test_ring_peer_withdraws_its_survey_before_the_interface_changes`,
  `test_ring_changes_its_interfaces_without_a_survey_of_an_old_one` and
  `test_server_keeps_its_interface_while_a_client_may_declare_its_survey`.
- **Cost:** One more run of `commission` for each level that changes its interface, and one for a ring. The server's
  other changes wait too. One client without a scrape defers it until the operator installs both configurations.
- **See also:** fleet-released-server-changes-interface.md.
