# A server changed its interface while its clients still declared their surveys

- **Found by:** Review of the fix for a retained survey.
- **Symptom:** On recorded metrics, a client kept its `min_round_trip_ns` for the new route until its own wave, or
  indefinitely if `--apply` failed.
- **Cause:** Waves put parents first.
- **Fix:** The server is deferred until its scraped clients have withdrawn those surveys.
- **Rejected:** Waiting for every client, which deadlocks a ring. A peer that precedes the server in the roll-out, or a
  client without a scrape, can therefore still have its survey at the restart.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_server_changes_its_interface_after_its_clients_withdraw_their_surveys`. The rest is the expected failure
  `test_ring_peer_withdraws_its_survey_before_the_interface_changes`.
- **Cost:** One more run of `commission` for each level that changes its interface. The server's other changes wait too.
