# Two 0.6.0 relays of a ring defer each other's corrected limit (open)

- **Found by:** Independent test of the fleet tool: `released_grandmaster --ring`.
- **Symptom:** In a ring without surveys, a plan corrected `max_asymmetry_ns` after an earlier `--apply`. Both relays were deferred,
  with exit status 1, until one was upgraded.
- **Cause:** `may_declare_survey` is true for every applied 0.6.0 client whose planned limits have changed, and a 0.6.0 server
  waits for such clients.
- **Rejected, not run:** Trusting `applied_round_trips_ns` to show that the client has no survey. A configuration that was installed
  by hand since then is not in that record, and the server could change its interface under a declared survey.
- **Test:** `test_released_relays_of_a_ring_get_a_corrected_limit` in tests/system/test_fleet_commission.py, an expected failure.
