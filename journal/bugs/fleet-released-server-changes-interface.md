# A 0.6.0 server changed its interface under its clients' surveys

- **Found by:** Review of the fix in fleet-server-interface-precedes-withdrawal.md.
- **Symptom:** On recorded metrics, `--apply` installed another interface on a 0.6.0 relay while a radio still declared
  its survey of the old one.
- **Cause:** The deferral needed a difference between the running and the planned interface, and 0.6.0 exports none.
- **Fix:** Any configuration of such a server counts as a change of its interface. It is deferred while a client may run
  with a survey of it, or the plan declares one. The message asks for the upgrade.
- **Rejected:** Deferring only if the plan's history shows a change. That misses a lost record, and an interface that was
  edited on the node.
- **Test:** In tests/system/test_fleet_commission.py, the three `test_released_server_*`.
- **Cost:** A 0.6.0 relay with commissioned clients gets no change from `--apply`, not even a withdrawal, until it is upgraded.
