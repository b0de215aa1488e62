# `replay` suggested a window that a recorded queue outlasts

- **Found by:** Independent test of the operator's tools.
- **Symptom:** `tester-operator/replay_window_ignores_lost_exchanges`: 320 s for a queue of 600 s with a quarter of
  the exchanges.
- **Cause:** Blocks of exchanges were converted to seconds by the median period of the whole recording.
- **Fix:** Each block has the duration of its timestamps, and no window is shorter than a block at the lowest rate.
- **Test:** In tests/system/test_replay.py, `test_window_covers_a_queue_with_fewer_exchanges`.
- **Cost:** A recording with a slow part gets a longer window.
