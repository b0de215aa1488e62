# The commit rule and the stored floor

All figures are `simulate`.

## The commit rule

A sample counted after five later packets of the other direction came near the set's edge, and 256 could wait. If one direction
was rarely unqueued, the other's samples left that list unconfirmed, and the bound stayed at half the round trip.

| Confirmations | Avoidable `availability`, `relock` misses in 4,000 surveyed schedules | carrier-surveyed, worst `bound_p99_ns` of 8 seeds | `bound`, `frequency` failures in 1,500 broken-limits schedules |
|---|---|---|---|
| Five later ones (0.5.0) | 48, 48 | 1,212 | 136, 19 |
| One later one | 40, 30 | 1,179 | 135, 20 |
| None | 40, 31 | 1,139 | 138, 29 |

One is enough: after a route has shortened by more than 2 µs, a packet near the edge is mostly part of a low round trip, which is dropped.
Letting the same exchange confirm took carrier-surveyed from 1,173 to 1,167. The last two rows include the next change.

## The stored floor

It applied once a new gap was as low as the stored lowest gap. That is the least of tens of thousands, and takes about as long to
recur. Within the limits a route never shortens, so the stored floor always holds; the comparison only guards against a
broken limit. It now has the commit rule's tolerance of 2 µs. With both changes, restarts of surveyed chain-9 that take over 30 s
fell from 74 of 96 to 6.

## Not taken

| Option | Result |
|---|---|
| Ranks up to 128 | 53 `availability` misses instead of 54; chain-9's mean `bound_p99_ns` 3,872 instead of 3,979. carrier-surveyed falls from 1,166 to 1,086 (one seed), but a quarter of evaluations would miss on two x⁴ directions (calculated) |
| 64 Hz until the margin is two sample errors, not four | carrier-surveyed 1,187, with two confirmations |
| Drop the longer route's check of each gap less its bias | With rare unqueued packets and a crystal, the floor was 1,039 ns too high instead of 4 |

## The remaining misses

Most of the 52 misses that were examined have several loaded switches. Their survey's margin is over the budget, because few packets came near
the floor. The [stricter ranks](survey-tails.md#clusters-above-the-floor) took back most of what the commit rule gained there. Of 10,000 surveyed
schedules (seed 40), avoidable or not, 675, 181 and 28 had an `availability`, `relock` or `recovery` miss in 0.5.0; now 673, 166 and 30 have.
