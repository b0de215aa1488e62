# Lease and loop rule

## Problem

A locked node must trace to one healthy grandmaster, the one it publishes, within 2 s, and the edges
that steer clocks must never form a cycle. The probes had settled the label rule with expiring edges
([design-probes.md](design-probes.md)). The starting design used the label's origin time as the
lease too.

## Decisions

**The lease is separate from the label.** Reasoned, not measured:

- An origin time is only as right as the grandmaster. One that steps by +1 s would lengthen every
  lease by 1 s. A remaining duration, counted from the child's own request on its timer clock, does
  not depend on anyone's time.
- Moving to a deeper parent needs the label to stand still. With one value for both, each such move
  spends the lease of the whole subtree. With two, the lease keeps flowing from the old parent.

**1.75 s, not 1.5 s.** The limit is 2 s, and the expiry is absolute on the page, so no margin for
scheduling is needed. The extra 0.25 s pays for the next rule.

**Only a lease younger than the edge counts.** A node can move to a parent that died 50 ms ago and
whose last reply still has 1.7 s of lease. Its chain was then last whole up to 1.75 s before the
move, so it would stay locked 3.4 s after it. If every node counts only leases issued after it made
its edge, the whole chain existed at the lease's origin. The cost is one more trip down the chain in
a failover.

**Radios have no label.** They serve nobody. This removes the wait for a 1.5 Hz standby's label to
pass a 16 Hz active parent's.

**A relay raises its label only after its page names the new parent.** A page update activates
15 ms later, or never if the writer is paused. Until then readers see the old edge.

## Wrong guesses

| First version | Result (`simulate`, `radio_scale=0.03`) | Fix |
|---|---|---|
| Publish the grandmaster that the parent names | carrier-chaos: 1,568 traceability violations when both grandmasters died together and nodes named the second; carrier-failover: 2 | The identity travels with the lease. 0 violations. It also removed a restart of the lease at each level, and chaos `max_relock_s` went from 10.2 to 4.1 (the checker changed in the same interval, so this is not the fix alone) |
| A lease survives the end of a dispute | Sweep seed 1, schedule 71: locked for 63 ms on a lease from the stepped grandmaster | The end of a dispute revokes the lease |
| A pause keeps the edge | Sweep seed 22, schedule 821: a resumed relay passed on a lease issued during its own pause; radios were locked 0.3 s too long | A gap of 200 ms between renewals starts a new edge |
| Any lease is carried to a new parent | Schedule 872: locked for 0.19 s on the lease of a faulty, unchecked grandmaster | Only a usable source's lease is carried |
| An edge starts 15 ms after the choice of parent | A second change within 15 ms delays the page. Subtrees were locked to the new grandmaster 8 ms early | The edge starts again while the committed record names another parent or grandmaster |
| Clients hear of a new grandmaster at once | `sweep-141-8064`: a child published it 4 ms before its parent | Replies name the grandmaster of the committed record |
| A usable source is a trusted one | With one of three grandmasters wrong at boot, 16 of 77 runs published its name for 30 ms | A lease from a time of conflict is not carried. The three revocation rules became one, on `SourceTrust` |
| A silence does not restart the hold-down | 38 changes of parent in 100 s at 70% loss | It does: 22 |
| A reply without a lease has an origin | `sweep-1602-7660`: a locked subtree took the name of a dead grandmaster from it | Only a reply with a lease proves a grandmaster |
| 8 outstanding requests | No lock at 128 Hz over a 70 ms round trip | The ring covers 250 ms |

## Measured behaviour

`simulate`, seed 1, carrier link classes, a 60 s grandmaster crash and then a 5 s relay crash. No
violation in any row.

| Network | `max_relock_s` | `locked_ratio` |
|---|---|---|
| Ring of 8 between two grandmasters, 32 Hz | 2.1 | 0.9986 |
| Ring of 16 | 3.5 | 0.9933 |
| Ring of 40 | 13.8 | 0.9502 |
| Ring of 40, 16 Hz | 22.5 | 0.9072 |
| Two-wide ladder, 6 deep, 20% loss each way | 0.9 | 1 |
| The same, 40% loss | 21.6 | 0.9770 |
| The same, no extra loss, 50 ms round trips | 0.6 | 1 |
| Ladder 4 deep, all nodes at 8 Hz | 1.0 | 1 |
| At 4 Hz | 2.7 | 0.9957 |

A ring reverses one hop at a time, because each relay needs a label and then a lease through its new
parent. With all nodes at 1 Hz, and on some seeds at 2 Hz, the lease runs out on its way down and
re-lock fails. That follows from the 2 s limit and is documented.

## Pauses too short to notice

In `lease-from-short-pause`, a grandmaster regained its reference and crashed within one 167 ms pause of
a relay. The relay took a lease from that time, although its chain was never whole: 18 of 32 seeds
violated traceability (`simulate`).

| Option | Result |
|---|---|
| A gap limit below 200 ms | Not built. A pause within one tick is invisible at any limit, and a busy host would lose locks |
| Lock only on two leases that left 200 ms apart | 0 of 32. But the lock then ends 2 s after the older lease, and radios at 1 Hz lost it every second. We had tried only 16 Hz. Removed |
| A grandmaster and an edge must be 200 ms old | Ships. 0 of 32, and 0 of 60 runs at other rates |

No unnoticed pause covers 200 ms, and 200 ms plus the lease is under 2 s. A failover does not wait,
because a younger edge's lease may extend the last proven one by 200 ms. A lock after an outage comes
200 ms later. `models/chain_lease.pml` checks the rule for one pause of any length, and fails without
either the age or the new edge after a longer pause. Unnoticed pauses of several nodes of one chain can
still add up, if they follow each other without a gap and the chain breaks at their end.

## Lapses that were not the lease's fault

In `repeated-lease-lapses`, a relay changed between two healthy grandmasters several times a second, and
each change restarted the lease for 7 hops. The two offers excluded each other's estimates, and the one
whose bound was a few nanoseconds narrower refuted the other. Seeds 1 to 48, `simulate`:

| A witness refutes a source if it is narrower, and | Parent changes, median and worst | Worst re-lock |
|---|---|---|
| Nothing more (0.3.0) | 49, 197 | 36.7 s |
| The source would not refute it in turn | 38, 98 | 29.0 s |
| It is nearer to the held clock | 10, 16 | 4.9 s |
| It is twice as narrow, or the source excludes the held clock (ships) | 2, 8 | 8.4 s |
| It is twice as narrow, or the two intervals are disjoint | 0, 4 | 6.2 s |

The last option would follow a drifting grandmaster for longer, so we did not take it.
