# A client keeps refusing a relay that was reset and repaired (open)

**How it showed.** `regressions/sweep-2-6` misses `relock` on 2 of seeds 1 to 20 (`simulate`). In seed 20, the relay is correct from 253 s, and its client still refuses it at 380 s.

**Probable cause,** from the log and the rules. During the ramp the relay's sets miss the client's checkpoint only narrowly. By the repair, the checkpoint has grown to about 1.7 µs, so it cannot exclude that offset.
The relay's first lock is then younger than the checkpoint, so it counts only as its grandmaster, and rule 5 does not adopt it.

**Not built.** Accepting sets that overlap a grown checkpoint would accept a wrong grandmaster after any restart of the relay.

**Test.** `timing-dependent/repaired-relay-stays-refused`.
