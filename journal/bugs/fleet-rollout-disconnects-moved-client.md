# A roll-out removed a moved radio from its only parent

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/rollout_disconnects_moved_radio`: the radio was deferred, but its old relay no longer
  allowed it.
- **Cause:** A step considered a node's parents, but not its running clients.
- **Fix:** The server's temporary configuration also allows each running client that can use no planned parent.
- **Rejected:** Deferring the server. Two relays that swap radios would wait for each other, and keep withdrawn limits
  meanwhile.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_server_keeps_a_running_client_that_has_no_planned_parent_yet`.
- **Cost:** The server allows that address until its next installation.
