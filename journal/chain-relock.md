# Re-locking a deep congested chain

**Problem.** chain-9 with one random fault missed `relock` in 126 of 480 runs. Each run has one crash
(with a kept disk, an empty disk or a power cycle), pause, partition or symmetric route change, at a
random node, for 1, 5, 20, 60, 120 or 300 s. All figures are `simulate`.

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
| Confirm a known floor with the margin of a flat tail, if it had one | 26 | 15 | 160 restarts with a kept disk |
| Save the floors in the state file | 25 | 15 | The same |
| With both, also save the oscillator epoch | 15 | 10 | The same |
| While a link is young, keep each narrower interval in the held clock | 38 | 34 | 320 restarts and route changes |

- **State file.** The clock page would also survive an empty disk, but it has one spare byte, and
  released readers check its size. A saved epoch is used only if the page agrees with a reading saved
  with it.
- **Confirmation.** The floor's limit is lowered by the unseen queueing that the new samples allow, at
  a probability of 1 in 2,000 instead of 10⁻⁶. That matters only if the route has also become slightly
  shorter. With a route change of 0.3 to 20 µs during the outage, no bound was exceeded in 300 runs,
  and `relock` failed in 71 against 145 before.
- **Narrower rate.** With one silent phase or frequency step, `bound` failed in 1 of 300 runs before
  and after, and `relock` in 99 and 83.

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

## What remains

- **No packet near the floor.** After a long outage the held clock is over the budget, and only
  downstream packets limit the time from below. chain-9's bursts leave under 1 s of the next 30 s clear
  with a probability of 0.4%, under 3 s with 1.7% and under 5 s with 4.4% (calculated). The lowest of
  the 16 packets in 1 s can be 4.8 µs above the floor at 1 in 2,000. A node could lock sooner only by
  assuming that the route is unchanged.
- **An unknown floor**, after a route change or a long outage with an empty disk. 30 s give a median of
  240 clear packets, and so a margin of 2.4 µs on each side (calculated). With the chain's usual
  2.0 µs and the young link's growth, that is the budget. This limit follows from the assumed
  exponent 4, not from physics: exponent 2 would give 1.1 µs, and `min_round_trip_ns` none.
