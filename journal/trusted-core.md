# One trusted core for the bound

## Problem

0.4.0's bound was false under queueing alone, with every limit true. Its estimation and selection had
7,300 lines and 29 places where a guess narrowed or discarded the interval. A throwaway prototype had
shown that a bare polygon, a survey and seven rules hold. This entry records the real implementation,
and where it leaves that design. The tag `last-old-core` is the last commit with the old code. The two
were compared as two `synctree-lab` binaries on the same scenarios. All figures are `simulate`.

| | 0.4.0 | First build of the new core |
|---|---|---|
| carrier at 2% of its radios, bound p50 / p99 | 721 / 1,094 (learned floor) | 727 / 1,009 |
| Commissioned chain-9, bound p50 / p99 | 1,833 / 2,755 (exact floor) | 1,926 / 2,915 (50 ns of slack) |
| Uncommissioned chain-9, bound p50 / p99 | 2,003 / 3,030 (unsound) | 3,479 / 5,579 |

## The polygon

| Option | Result |
|---|---|
| Mend the vertex loop | Its Minkowski sum decides each edge's side by a cross product. A tiny edge can get the wrong side and make the outline non-convex; we could not argue that this is safe |
| Age each half-plane alone | Sound and simple, but wider: all constraints share one path of the wander |
| **Two envelopes, the highest phase at each rate** | Chosen. Wander is an addition, drift appends two vertices, and both directions use the same code by symmetry. Zero widths and a prior of 1e18 need no special case |

The old step added 0.75 D t² to the phase over a gap. The envelope's end tangents give the exact
0.5 D t². The median width is 1.002 times the oracle's.

## Where we left the design, and why

| Design | Now | Evidence |
|---|---|---|
| Two low round trips become the new declared floor | They start a survey, whose floor never rises | Both can be queued. With a false `min_round_trip_ns`, 24 of 54 schedules broke the bound (0.4.0: 1); with this and the next row, 0. Small errors: 23 of 73, then 7 (0.4.0: 12) |
| Before the first lock, the majority clears every suspicion | A link that broke waits a horizon | A link that broke 40 times in 10 s gave a first lock on a sliver at -538 ppm |
| One relay's time is adopted after a horizon | Only if its own link is confirmed | A relay behind a longer route cannot see its own step, and its children adopted it: 4 of the 28 `accuracy` failures that one fault other than a false declaration caused in 4,000 schedules |
| A source is usable once its set is within the budget | A source that was over the budget must be confirmed | A faulty oscillator pushes a wide set against one edge, where it is narrow and wrong: 6 of those 28 looked like this |
| A relay serves the hull of its suspects | It serves the set that it follows | Of two siblings on diverging grandmasters, the one that covered both hid the disagreement from the other: error 2,969 ns, bound 221 |
| A rollback drops the pending checkpoints that used the source | It drops all | No masks, which a reload would renumber. They only become checkpoints later |
| Truechimers that pass the loop rule narrow the set | Those that are no deeper than the parent | Siblings pass the loop rule toward each other, so withdrawals could circle for ever (reasoned) |
| Five silent exchanges end a survey's run | Ten | A lost reply removes two exchanges. At 9.5% loss a survey took 119 s instead of 25 |
| 1,600 packets make a survey | Each counts for at most its share of the window, and a change of rate ends a run | One exchange at a standby's rate hid the only queue-free time: 25 µs off. The review of the proof found it |

The first four rows went in together: `accuracy` failures in 3,000 broken-limits schedules fell from
137 to 125 (0.4.0: 129). 73 of them are a false asymmetry or grandmaster error alone.

## The survey on chain-9

| Rate while the margin is over four sample errors | Mean and least `locked_ratio` | Seeds with a `relock` miss |
|---|---|---|
| 1,600 exchanges a window | 0.959, 0.938 (3 seeds) | 2 of 3 |
| 64 Hz until the survey is complete | 0.9979, 0.9922 | 5 of 32 |
| The same, with ranks up to 128 | 0.9986, 0.9922 | 3 of 32 |
| The same, with an exponent of 8 | 0.568, 0.392 | 19 of 32 |
| **64 Hz for 24,576 exchanges** | 0.9989, 0.9926 | 0 of 64 |

A gap is the sum of two directions, so jitter of x⁴ each way has an exponent of 8. That exponent costs
chain-9 its lock, so the assumption is stated for the round trip. The sweeps still draw x⁴ each way.
Ranks up to 128 were not taken: at a true exponent of 8 they miss in 25% of evaluations, not 1.4%
(calculated).

## Wrong guesses

- **An adoption should withdraw.** It restarted the children's sets just before their horizon ended:
  55.6 s to re-lock after a relay's own step, against 16.9 s without.
- **A recent set can start at a timestamp.** After a backward step, older samples have later timestamps.
- **A packet near each edge within 10 s shows that a set is not squeezed.** A fast fault squeezes it in
  less. Half of the `accuracy` failures that 0.4.0 did not share were such locks (4 of 8 in 1,500
  schedules). A contact now counts only while the set is about as wide as it was then.
- **Two low round trips prove a lower floor.** A 25 ppm step of the node's own oscillator shortens every
  exchange that lasts 6 ms by 150 ns.
- **Rank sources by half their width.** A radio stayed in holdover at 6,740 ns beside a standby of 499,
  because a one-way queue moves only one end.
- **A grandmaster's page can allow for its whole offset limit.** At 100 ppm it passes 5 µs between two
  updates. `max_steering_ppb` is now a limit of its own.
- **Slow requests should follow the parent's renewal as closely as possible.** With dithered ticks they
  sometimes came just before it, and a chain at 1 Hz lost its lease. They now stay half a tick behind.
- The only unsafe schedules within limits, 5 of 6,000, were slotted links before requests were dithered.

## Recovery

Of 6,000 broken-limits schedules, 12 violated `recovery`. Two changes that only widen or drop a cover took that to 6 together:

- A wide standby absorbed the node's own ramp without emptying, then missed the checkpoint on its first
  set and was covered for good. A rollback now ends the first set of every truechimer.
- A route shortened in one direction, was surveyed, and returned. An unconfirmed link with a lowered
  floor now covers half of the difference.

Four of the rest are sets that a small fault moved without emptying; they return slowly. Two are one-way
routes on all of a node's links at once.

## What was lost

- A relay that ramps beyond its drift limit is a suspect for as long as it ramps. 0.4.0 measured the
  ramp and kept its only child locked.
- A reverted fault costs a horizon, not 3 s. For one more horizon the checkpoint is the old, wide one,
  so a second step within it is not refused.
- Interval centering is gone, so a one-way queue ends a lock sooner and the error is smaller.
