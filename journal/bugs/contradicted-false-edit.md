# A false edit is noticed late (open)

Index 3700 of `sweep --seed 260037`, once the checker had stopped excusing a false edit that packets contradict. A relay at
a `delay_asymmetry_ns` that is 28.4 µs false stays locked with a false bound until the correction, 15 s later.
The test is scenarios/known-failures/contradicted-false-edit.toml.

## The trace

The edit moves all three parents of relay-3 by 28.4 µs. They agree with each other, no set empties, and no packet of relay-3's own links contradicts a limit.
The node revokes its checkpoint and follows them, as it must after a correction. The contradiction that the checker finds lies around the cycle
relay-3, relay-1, relay-0: relay-1 measures relay-3 without the false value. Without relay-3 among relay-1's parents, the checker reports nothing.
Without it among relay-0's parents too, relay-3 is still 28.4 µs off for the same 15 s.

The checker counts relay-1's packets because relay-1 is a configured ancestor. But at that time it is free-running and denies its clients, so no message carries them to relay-3.
relay-0 refuses relay-3 and stays true.

No rule of the node can fix it. If the links really had that asymmetry since boot, relay-3 would get the same timestamps from its parents, apart from its own oscillator's
unknown phase, and the edit would be right. Covering the earlier time would leave every corrected node out of lock. A fix needs a message from a client that says
that it refuses its parent, and a rule for which side is right. That is a change of the protocol, and was not attempted. The checker is unchanged.

## Three more schedules

The sweeps found them. Each is a known failure, has another mechanism, and was traced in the node's log. No fix was attempted.

| Schedule | Known failure | Trace | Why it stays open |
|---|---|---|---|
| Seed 270001, index 3720 | `failover-ends-small-disagreement` | With a false `max_asymmetry_ns`, two grandmasters differ by 230 ns, and their sets barely overlap. A dispute starts at 20.3 s. The relay fails over to the wrong one 1 s later, which ends the dispute. From 37 s to 60 s its bound is up to 78 ns too small | A disagreement is measured against the node's own set, which moves with the failover. Keeping it for the pair would keep the alarm, and so probably the lock would not return |
| Seed 270002, index 1800 | `first-lock-below-false-edit` | A restarted radio takes its first lock from a relay that is 1.6 µs off. The set of its other parent is 2 to 6 µs in radius, and overlaps | The oracle intersects every packet of the cycle, and a node only two sets. Rule 7 takes an overlap for a majority |
| Seed 270004, index 3908 | `false-edit-outvotes-receiver` | Both links of a radio are 679 ns false. Its receiver returns at 216.9 s, and the dispute ends after 36 ms. By reading, the links' recent sets end the cover, as rule 3 says | A spoofed receiver gives the same inputs, and must not unlock a node that has two agreeing parents |
