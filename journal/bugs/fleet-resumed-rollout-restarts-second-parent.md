# A resumed roll-out restarted a radio's second relay

- **Found by:** Independent test of the operator's tools (`resumed_rollout_restarts_second_parent`).
- **Symptom:** The first run ended because a restarted relay was still surveying. The next restarted the other relay,
  and their radio held over.
- **Cause:** A run waited only for the servers that it had restarted itself.
- **Fix:** A change that can cost a server its lock is deferred while it is the only locked parent of a client with
  another parent (see fleet-rollout-restarts-first-parent.md). If the unlocked parent is in an earlier wave and
  has a scrape, the roll-out ends, because a later wave would restart the clients' last usable links.
- **Test:** In tests/system/test_fleet_commission.py,
  `test_resumed_rollout_restarts_a_second_parent_after_the_first_has_locked`.
- **Cost:** While one server of a pair is out of service, the operator must install such a change of the other. Until
  then, a withdrawal stays pending, and `commission` exits with 1.
