# A roll-out restarted a radio's first relay while the second was down

- **Found by:** Independent test of the server and fleet fixes (`rollout_restarts_last_locked_parent`).
- **Symptom:** The radio was unlocked for 39 of 40 s.
- **Cause:** Only an unlocked alternate of an earlier wave deferred a server, to avoid a deadlock.
- **Fix:** Every unlocked alternate does. Two servers cannot defer each other, because only a locked one is deferred,
  and only for an unlocked one. An alternate of a later wave does not end the roll-out, so it gets its own step.
- **Test:** In tests/system/test_fleet_commission.py, `test_rollout_restarts_a_first_parent_after_the_second_has_locked`.
- **Cost:** If the alternate cannot lock without the deferred change, the operator must install that change.
  The correction of a limit is exempt: see fleet-rollout-defers-correction.md.
