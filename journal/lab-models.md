# The lab's models

**Problem.** Thousands of node processes, the live checker and the simulator's threads must agree on
each oscillator, link and burst, without shared state, for a day, and for queries in the past: a
paused node stamps its queued packets when it resumes. These choices were made by analysis; the
rejected options were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Noise for each second | A table costs 1.4 MB a node for a day. A ring limits how far back a query goes | Draws keyed by the second, summed as integers, so a cursor seeks both ways exactly in constant memory |
| Packet draws | A stream position depends on what the node sent before | Keyed by link, direction and egress time |
| Stream keys | Node indices change with `radio_scale` | Node names, so a radio has the same draws at every scale |
| Monotonic clock | A constant skew would give nodes a perfectly stable frequency | Its own skew plus the oscillator's noise, without events |
| Phase redraw of a power cycle | At the crash: a late SIGKILL lets the process see the jump | At the restart |
| Timestamp quantum | Truncation: a limit of 24 ns by default | Rounding to the nearest: 21 ns |
| A class under `extends` | Merging keys cannot remove a `declared` limit | The class is replaced whole |
| Wobble against declared limits | Always slow: it would break every grandmaster's drift limit of 0 | It fills the spare wander first; the rest counts as slow |
