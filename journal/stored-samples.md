# Raw samples across a restart, and the late locks that remain

Figures are `simulate`.

## Problem

A restarted daemon had each source's set, but not the link's. The source's set grows by the whole chain's rate interval, about 25 ns a second at depth 7 of chain-9.
A link's set grows only by that link's, and the parent's set is fresh. After 160 s the first is over the budget, and a burst then delays the lock until it ends.

## Decision

The checkpoint keeps the least delayed sample of each direction for each 10 s of the last minute: for every link of a relay, and for a radio's primary parent. At the first reply, they enter the new link's set as constraints.
The node is then as after a pause with heavy loss, so no new premise is needed.

| They are dropped if | Because |
|---|---|
| The page has another epoch, or the local oscillator jumps | The local times mean something else |
| The parent has another identity, oscillator epoch or limits | So do the remote times |
| The parent is a third party | Its epoch is [a counter of the client's process](bugs/stored-samples-of-a-third-party.md) |
| Any limit was edited | An edit may describe a new route |
| The link broke or its floor changed, or the restored floor is higher than theirs | They may be from a shorter route |

| Rejected | Why |
|---|---|
| Storing the link's box | A surveyed set needs its history for a refutation, and the proven box of a surveyed link has a poor rate |
| Replaying them as exchanges | A survey would take minima for typical delays |
| Giving them to the estimator | It fits the last 18 s, and the page has its estimate |

| `late-locks/restart-in-long-burst`, lock after the restart | Seed 1 | 2 | 3 |
|---|---|---|---|
| Without | 49.9 s | 45.2 s | 47.2 s |
| With | 9.6 s | 3.0 s | 46.8 s |

With an outage of 120 s the source's set suffices, and the three seeds take 3 to 11 s either way. The two oscillators' drift limits alone fill the budget after about 260 s (calculated).
**They do not help after a power cycle,** and 4 of the 5 slowest of 40 runs of `chain_restarts.py` were power cycles (at most 25.2 s). There, no packet of the burst limits the time
from below: `late-locks/power-cycle-in-long-burst` takes 61 s, as long as its burst.

Wrong guess: the first tests compared the source's bound in a queue, and passed without the samples, because the source's own set is restored too.

## The late locks of a new sweep

`sweep --count 1000 --seed 552100`, with the samples and the [changes to the first lock](first-lock-accuracy.md): no unsafe schedule, 42 with a `relock` miss, and 20 with an avoidable late lock. Before, the first 4,000 had 97.

| Avoidable `relock` misses | State of the node that causes the wait | In those that were read |
|---|---|---|
| 7 | Holdover, within twice the budget | The only other parent gives 5.1 to 5.9 µs, even at 128 Hz |
| 5 | Holdover, over twice the budget | A one-way queue after an edit or a crash of the grandmaster, in which one end of the set grows |
| 2 | Free-running | The page was deleted in a standing queue |
| 1 | Short locks | Not read |

Three schedules were read, and none showed a wait for selection. Seven more misses, which are no violations, could be avoided only by steering to the middle of the set, which moves a locked clock microseconds off.

## Not built: a radio that learns another relay

| Requirement | What stops it |
|---|---|
| Sound | Asymmetry and floor are declared for each link. A link that nobody declared proves half its round trip, at least 20 µs on carrier's access links, so it gives no lock |
| Authenticated | Each link has its own key, which only the plan can derive |
| Admitted | The plan reserves a relay's capacity for the radios that list it |

All three are met by listing the relay as a parent. A node takes 16, and its standbys share a fixed rate.

## Checks

| Check | Result |
|---|---|
| `sweep --lifecycle dated --count 300 --seed 553001` | No failure |
| `sweep --lifecycle undated --count 700 --seed 553002` | Five false bounds, all undetectable, and one more late lock. All six fail without the samples too |
| `--lifecycle dated` and `none`, 700 each, seed 553002 | No failure |
| `--broken-limits --count 120 --seed 553004` | The same counts with and without the samples |
| An 8-deep ladder (`run`, on a busy machine) with authentication: lock; transmission | 7.4 s; 25.7 s |
| With `steer_phc` on the igb profile | 13.6 and 14.0 s; over 52 s and 48.5 s. Before: 14.2 s; 51.7 s |

## Independent test

| Tried | Result |
|---|---|
| A third party that steps or changes its timescale during the outage | [A bug](bugs/stored-samples-of-a-third-party.md), fixed |
| During a 12 s outage, with a burst at the restart: a parent's power cycle, PHC reset, lost page and restored page; the node's own PHC resets of 10 µs and 37 s, snapshots and an edit. 12 seeds, and one `run` | No violation |
| The same `run` with `steer_phc` on the igb profile | No false bound. One `slew` violation is the injected reset of 10 µs itself, in a PHC whose daemon was down |
| Real daemons: 0.7.0 for 0.5 and 8 s between two starts, a flipped bit in a sample of either slot or both, another node's page | A lock in 2.3 s each time, and no suspect |

By reading, a surveyed link gains little: its stored floor applies only after new round trips, so the samples enter with the declared floor, or 0.

`sweep --count 100 --seed 771001` applies stored samples 71 times, and `--lifecycle dated` 40 times. But 200 schedules caught only one of eight mutants, with the same counts otherwise.
The likely reason is that wrong samples mostly break the link, and a needless suspect for 15 s violates no promise. The sweep does not count suspects within limits, so unit tests must guard these conditions.

| Mutant | Sweep | Unit tests before | Now |
|---|---|---|---|
| Ignores the parent's epoch, a local jump, or an edit (three) | Missed | Caught | Caught |
| Keeps the archive at a new epoch of the parent; takes a record that is newer than the page (two) | Missed | Missed | Caught |
| Keeps the archive at a break or new floor, new limits of the parent, or a reload; ignores the parent's identity or limits (five) | Not run | Missed | Caught |
| Drops the residence time or the steering error (two) | Missed | Missed | The archive's round trip is tested |
| Moves each sample by 100 ns | One false bound | Missed | Not rerun |
| Leaves `has_only_unconfirmed_replies_` set | Not run | Missed | No test |
