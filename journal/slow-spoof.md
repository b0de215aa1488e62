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

## Independent test

With real daemons (`run`) and a ramp of 0.04 ppb/s, the radio's error peaked at 820 ns, while the grandmaster's reached 2,296 ns.

**TCXO relays.** Their ambient drift exceeds the ramp, so the choice was often wrong. The bound covers both sides. Worst error over 1,200 s, seeds 88401 to 88420:

| Spoofed | Before, six seeds | Within 1,500 ns | 1,500 to 5,000 ns | Follows the spoof to about 6,000 ns |
|---|---|---|---|---|
| The preferred grandmaster | 5,983 to 6,052 ns | 3 | 10 | 7 |
| The standby | 33 to 76 ns | 17 | 2 | 1 |

Moving to a spoofed standby was a regression. A few minutes of rates do not show a temperature cycle, so the margin is now at least twice the declared wander plus 30 s of the declared drift:
2.5 ppb for carrier's OCXO, and 14 ppb for its TCXO. Worst errors on the same seeds:

| Margin | TCXO, spoofed standby | TCXO, spoofed preferred grandmaster | OCXO, the same |
|---|---|---|---|
| 30 s of drift, 10.5 ppb; 2,400 s | One seed 7,514 ns, the others within 123 ns | 4,672 to 21,535 ns, of 26,400 | Not run |
| That, plus three times the largest distance of the nearer source from the mean; 2,400 s | Within 123 ns | Never leaves it | Has not left it after 1,000 s |
| **With the wander**; 1,200 s, and 800 s for the OCXO | Within 79 ns | Has not left it: 6,000 ns, as before the rule | 302 to 1,497 ns |

No margin excludes a wrong move: `slow-spoof-mirrored` has the same packets. With the default limits the margin is 800 ppb, so a node keeps its preferred grandmaster.
The test is `outages/slow-spoof-of-standby-with-tcxos`. [One false bound](bugs/spoof-seen-by-one-relay.md) predated the rule.
