# `replay` counted an outage within a queue as queue-free time

- **Found by:** Independent test of the fixes to the fleet tool.
- **Symptom:** `verify-fleet/replay_counts_outage_as_queue_free`: a window of 160 s for a queue of 600 s.
- **Cause:** A regression of [the timed blocks](replay-window-ignores-lost-exchanges.md): one short round trip made its
  whole block queue-free, outage included.
- **Fix:** A block next to a queue counts at most for its duration at its median period.
- **Test:** In tests/system/test_replay.py, `test_outage_within_a_queue_is_not_queue_free`.
- **Cost:** A recording with an outage can get a longer window, or none.
