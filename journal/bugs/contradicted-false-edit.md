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
