# Links that start inside a queue

**Problem.** Without `min_round_trip_ns`, a link that started inside a one-way queue of nearly constant
delay learned it as the floor. The node locked half of that delay off, by up to 1 ms. When the queue
ended, the link took the fall for a one-way route change and kept the wrong time for good.
All figures are `simulate`.

**The limit.** While it lasts, a constant one-way queue of delay q gives the same timestamps as both
floors longer by q / 2 with the clock shifted by q / 2. A node can only use other evidence, or wait.

## Evidence that is used

`LinkMaturity` collects it. Each row adds to the row above.

| Rule | `boot-in-constant-queue` | `restart-in-constant-queue` |
|---|---|---|
| A first lock waits up to 75 s while one direction's margin is over 1 µs and 12 times the other's, or while the floor is over 2 µs above an earlier or saved one | 60 of 60 seeds fail | |
| A node without a held clock measures the link again after a one-way fall | 0 of 120 | 100 of 100 |
| An offer that contradicts the held clock by half of the floor's rise is widened to cover it | 0 of 60 | 99 of 100 |
| The fall is measured from the last symmetric floor, not from the lowest | 0 of 30 | 23 of 100 |
| A fall also restarts a link whose queue the held clock had confirmed | | 0 of 100 |

We expected the wait alone to be enough. It only moved the wrong lock to the end of the queue.

The first rule moved carrier's `all_locked_s` (`radio_scale=0.02`, seeds 1 to 8) from a median of 43 s
and a maximum of 49 s to 46 s and 56 s. A link that is really loaded in one direction only takes 75 s
for its first lock.

## Waiting without evidence

Trees four relays deep with recurring bursts, 200 seeds. In most of them every burst has the same
delay, and lasts up to 15 or 30 s.

| Least observation of a link | Failed runs | With an exceeded bound | carrier `all_locked_s`, median |
|---|---|---|---|
| None, and no wait on evidence | 24 | 23 | 43 s |
| **None** | 22 | 21 | 46 s |
| 5 s | 16 | 15 | 63 s |
| 16 s | 9 | 7 | 149 s |

Nine acquisitions run in series, because a relay sends no timestamp before it locks. So each second
of observation costs nine, and no duration covers every queue. We added none.

Waiting up to 15 s for a second relay's link gained nothing (19 of 200 either way, on a later commit)
and cost carrier 4 s.

## What remains

A node without `min_round_trip_ns` locks off by half of a one-way queue that stands from its link's
first packet until the lock, in these cases:

- It has no saved floor for that parent, and the queue's delay varies too little to blur the floor.
  The queue must then last only 2 to 3 s on a link that is often idle.
- The queue lasts more than 75 s, and no held clock rules it out.
- The queue's delay is under 2 µs.
