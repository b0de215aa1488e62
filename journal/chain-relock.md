# Re-locking a deep congested chain

**Problem.** chain-9 with one random fault missed `relock` in 126 of 480 runs. Each run has one crash
(with a kept disk, an empty disk or a power cycle), pause, partition or symmetric route change, at a
random node, for 1, 5, 20, 60, 120 or 300 s. All figures are `simulate`. This entry ends at 0.3.0;
[chain-steps.md](chain-steps.md) continues it.

Restarts caused 116 of the failures, route changes 8, partitions 2 and pauses none. We had blamed the
40 s that a link needs to learn its floor. The logs showed three more causes:

- A relay's holdover bound grew by 50 to 60 ns/s, because its rate interval was the sum of all links'.
  The held clock left the budget before the links were learned.
- A restart changed the oscillator epoch, so the child measured its link again after the relay had.
- That child still knew its floor, but confirming it took almost as long as learning it.

## Changes

| Change | Failures without | With | Runs |
|---|---|---|---|
| The offer history also narrows the rate, which halves that growth | 126 | 75 | 480 |
| Center a one-sided interval after 18 s without a stable lock | 126 | 117 | 480 |
| Both | 126 | 67 | 480 |
| Confirm a known floor with the margin of a flat tail (withdrawn) | 26 | 15 | 160 restarts with a kept disk |
| Restore the floors from the state file (withdrawn) | 25 | 15 | The same |
| With both, also save the oscillator epoch | 15 | 10 | The same |
| While a link is young, keep each narrower interval in the held clock | 38 | 34 | 320 restarts and route changes |

- **State file.** The clock page would also survive an empty disk, but it has one spare byte, and
  released readers check its size. A saved epoch is used only if the page agrees with a reading saved
  with it.
- **Narrower rate.** With one silent phase or frequency step, `bound` failed in 1 of 300 runs before
  and after, and `relock` in 99 and 83. It costs carrier-failover (`radio_scale=0.01`, seed 77) a
  `bound_p99_ns` of 1,196 instead of 1,099, and a `usable_ratio` of 0.9998 instead of 1.

## A remembered floor is unsound

We first restored a saved floor, and counted it as confirmed once new samples came near it. 300 runs
with a route change during the outage exceeded no bound. An independent check then added a queue of
about the size by which the route had shortened. That imitates the old floor, and its end looked like a
one-way route change. Nodes locked up to 200 µs off. Version 0.2.0 had the same fault after a parent's
restart.

So a floor is now learned again after a restart at either end. An earlier floor with a flat tail only
selects exponent 2 while the round trip matches it, and never for a first lock:
`saved-floor-of-longer-route` exceeded the bound on 8 of 64 seeds with that. With a held clock it
did on 54, and on none once the match was limited to 5 µs.

The saved shape still has a cost. If the route has shortened by a standing queue's least delay, to within
5 µs, the narrower margin reaches that false floor sooner. In five such constructed cases of 32 seeds,
the bound was exceeded in 95 runs, against 23 with an empty disk. The state file [no longer holds the shape](link-failures.md).

| Runs of 300 with an exceeded bound | Own restart | Parent's restart with an empty disk |
|---|---|---|
| 0.2.0 | Not run | 8 |
| Floor kept, and confirmed with a flat tail's margin | 10 | 20 |
| **Floor learned again** | 1, as with an empty disk | 4 |

| `relock` failures on chain-9 | Without | With | Runs |
|---|---|---|---|
| The saved shape of the tail | 33 | 11 | 320 restarts with a kept disk |
| Learning again after a parent's restart | 45 | 68 | 480 restarts |

The last row is a real cost, nearly all of it after outages of 60 s or more.

## Steep queues

With gamma queues of shape 4 downstream and idle links upstream, each hop widens one end of the
interval by about 500 ns. The radio's bound stays near 5 µs at any age, so a later first lock cannot
help. Centering, which we had [rejected](chain-bound.md#what-failed) for plain chain-9, does.

| First lock | Failed runs |
|---|---|
| After 50 s with the bound within the budget | 4 of 18, three of them `availability` |
| Or with half of the interval's width within 80% of it | 4 of 120, all `availability` |
| **Within 90%** | 1 of 120, `relock` |

Centering moves the time away from the best estimate: the radio's worst error there is about 2.9 µs,
against 0.8 µs without it. With `kernel` timestamps, plain chain-9 failed on none of 300 seeds (7 of
1,200 before), and its worst error had a median of 496 ns and a maximum of 1,784 ns.

## What failed

| Option | Result |
|---|---|
| Skip the lock's hysteresis if the bound stays within the budget for 10 s | 34 of 320 either way |
| Center to 100% of the budget instead of 85% | The same errors; steep queues failed in 4 of 120 instead of none |
| Center only after 27 s, and refuse a lock that may not last from 18 s on | 46 of 480 instead of 40 |

## Result

Runs that miss `relock`, of 200 new seeds each. No other promise failed.

| Fault | 0.2.0 | 0768171 |
|---|---|---|
| Crash, disk kept | 111 | 11 |
| Crash, disk empty | 127 | 45 |
| Power cycle | 73 | 18 |
| Pause | 1 | 0 |
| Partition | 1 | 0 |
| Route change | 13 | 11 |
| None, with steep queues | Not run | 8 |

Of the 306 restarts after at most 20 s, 126 failed before and 8 now. Steep queues fail more often than
the 1 of 120 above, after later changes to the estimator; we did not trace which. With one silent step,
`relock` failed in 90 of 300 runs before and 63 now, and `bound` in 2 on both.

## What remains

- **No packet near the floor.** After a long outage the held clock is over the budget, and only
  downstream packets limit the time from below. chain-9's bursts leave under 1 s of the next 30 s clear
  with a probability of 0.4%, under 3 s with 1.7% and under 5 s with 4.4% (calculated). The lowest of
  the 16 packets in 1 s can be 4.8 µs above the floor at 1 in 2,000. A node could lock sooner only by
  assuming that the route is unchanged.
- **An unknown floor**, after a route change or a long outage with a restart. 30 s give a median of
  240 clear packets, and so a margin of 2.4 µs on each side (calculated). With the chain's usual
  2.0 µs and the young link's growth, that is the budget. This limit follows from the assumed
  exponent 4, not from physics: a saved flat tail gives 1.1 µs, and `min_round_trip_ns` no margin.
