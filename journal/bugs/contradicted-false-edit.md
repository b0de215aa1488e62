# A false edit is noticed late (partly fixed)

Index 3700 of `sweep --seed 260037`, once the checker had stopped excusing a false edit that packets contradict. A relay at
a `delay_asymmetry_ns` that is 28.4 µs false stays locked with a false bound until the correction, 15 s later.
[Objections](../objections.md) fixed this schedule, which is now scenarios/broken-limits/client-contradicts-false-edit.toml.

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

## More schedules

The sweeps found them. Each is a known failure, has another mechanism, and was traced in the node's log. A [failover that ended a disagreement](failover-ends-disagreement.md) is fixed.

| Schedule | Known failure | Trace | Why it stays open |
|---|---|---|---|
| Seed 270002, index 1800 | `first-lock-below-false-edit` | A restarted radio takes its first lock from a relay that is 1.6 µs off. The set of its other parent is 2 to 6 µs in radius, and overlaps | The oracle intersects every packet of the cycle, and a node only two sets. Rule 7 takes an overlap for a majority |
| Seed 270004, index 3908 | `false-edit-outvotes-receiver` | Both links of a radio are 679 ns false. Its receiver returns at 216.9 s, and the dispute ends after 36 ms. By reading, the links' recent sets end the cover, as rule 3 says | A spoofed receiver gives the same inputs, and must not unlock a node that has two agreeing parents |
| Seed 281177, index 1096 | `relays-outvote-own-grandmaster` | relay-3 is 36.2 µs off from its start, and relay-5 and relay-2 inherit that. At 15.8 s they outvote gm-0 at relay-1, which locks to them at 38.7 s. relay-4 and relay-0 follow. Five relays have a false bound until about 42 s | Rule 7 counts parents, and a reply does not say which links its time has crossed. A false edit of the direct link gives the node the same packets |

## Failed attempts

Each was rejected on the result below, so none was swept.

| Known failure | Change | Result |
|---|---|---|
| `false-edit-outvotes-receiver` | `find_cover` keeps a local reference's first set, even if it is outnumbered | Still bound 1 |
| | `find_cover` keeps the set of any suspect local reference that answers | The scenario passes, but `AssistanceTest.SpoofedReferenceIsAFalseticker` fails: it breaks the promise that a node continues on a parent after a spoofed step |
| `first-lock-below-false-edit` | Until a horizon after the first lock, cover each current truechimer whose midpoint is outside the node's set | Still bound 1, and `locked_ratio` falls from 0.273 to 0.230. Ten GNSS unit tests fail |
| | Before the first lock, ask every parent for an active client's grant | Still bound 1. That does not raise the standby's rate |
| | Poll every standby at the full rate | The scenario passes with its own seed. Of seeds 1 to 20, two are unsafe, against none without the change, so that pass is no evidence of a fix |
| `relays-outvote-own-grandmaster` | `apply_majority` finds no majority against a grandmaster that all voters name | The checker passes, and three relays no longer lock to the false time. But relay-5 and relay-2 still do, and excused false bounds rise from 4,378 to 10,954. By reading, a node whose direct link is the false one would never lock, despite two correct relays |

**On the release's code** (d90c4bb), seeds 280001 to 280006 gave five such schedules in 60,000, and no other unsafe one: 280001-3208, 280001-6896, 280002-1754,
280003-3984 and 280005-7904. They were not traced, so they may have other causes than those above.
