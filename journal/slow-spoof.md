# Two grandmasters that drift apart

All figures are `simulate`.

## Problem

The preferred one of two grandmasters ramps by 0.01 ppb/s, a seventh of the relays' drift limit. No set empties. The relays cover both times once the two sets are disjoint, and hold over,
but kept steering to their preferred parent: 65 µs after an hour.

## What a proof can do

Nothing more. `outages/slow-spoof-mirrored` ramps the other grandmaster and every relay and radio the opposite way. Its packets are the same, and it too breaks only one grandmaster's limits.
A node that locks to the healthy grandmaster in one of the two scenarios is locked 9.8 µs off in the other. So the radios leave the air in both, after about 600 s,
and the checker's `relock` in `slow-spoof-of-standby` asks for what no node can know. A third grandmaster decides it.

## Options

| Option | Result |
|---|---|
| Refuse the source whose rate moved | Not built. It would keep the radios on the air, and give a false lock in the mirrored scenario |
| Steer to a standby's estimate, and keep the parent | Not built. The clock would follow a node to which it has no edge, which the loop rule forbids |
| **Change the parent, and keep covering both** | Chosen. The selector is outside the trusted core, and rule 4 already transfers a disagreement to a new parent |

The evidence is each source's rate against the mean of the node's last 1,000 undisputed seconds. A source is left if it is twice as far from that mean as the other, plus three mean deviations
or 2 ppb. The margin keeps an oscillator's own wobble from moving a node to a spoofed standby. The preference never returns by itself, because a return needs overlapping sets.

The other source must be no deeper. In a ladder, the healthy side knows of the spoofed grandmaster only through its neighbor. If that neighbor followed it, the cover would freeze, and a wrong choice could end in a lock.

| Worst error over 1,400 s, ten seeds | Before | After |
|---|---|---|
| The preferred grandmaster is spoofed | 9,697 to 9,847 ns | 273 to 1,299 ns |
| The standby is spoofed | 35 to 97 ns | The same |

The error peaks at the decision, which waits for the margin: a wobble against the ramp delays it.
