# The storm: re-lock after a long partition

Figures are `simulate` unless they say `run`.

## The problem

In `scenarios/storm.toml`, 30,000 radios return from a 70 s partition while four relays are dead and
the others fill. Two seeds gave a slowest re-lock of 21.4 and 30.4 s with a median of 0.57 s, a lowest
rate share of 0.951 and 0.943, and a worst error of 3,066 ns.

We expected denial backoff to be the cause. It was not: nearly every slow radio had a grant within
1 s. The grant was on a link that it had never learned, under a burst, and its held bound had grown
to about 3,900 ns, although its true error was under 400 ns.

## Changes

A copy with 2% of the radios and of every `max_clients` shows the same tail. Each row is seeds 1 to
64 of it, and adds one change to the row above. Re-lock and error are each seed's worst.

| Change | Re-lock, median and worst | Seeds over 10 s | Error, median and worst | Rate share |
|---|---|---|---|---|
| Start | 14.6, 33.1 s | 61 | 2,006, 4,264 ns | 0.951 |
| 1. Replace lost exchanges | 14.0, 28.7 s | 57 | 2,073, 4,049 ns | 0.971 |
| 2. Check the frequency from one direction | 13.2, 28.7 s | 54 | 1,880, 3,970 ns | 0.971 |
| First version of 6, removed after the next row | 13.2, 28.7 s | 54 | 413, 3,814 ns | 0.971 |
| 3. Ask radios to leave a full server | 12.8, 24.4 s | 50 | 594, 4,797 ns | 0.971 |
| Other work on selection: keep a carried lock up to the budget, prefer a source with its own bound | 9.1, 18.8 s | 24 | 470, 4,178 ns | 0.970 |
| 4. Begin a lock on a carried interval above 80% of the budget | 7.2, 15.7 s | 16 | 459, 4,178 ns | 0.970 |
| 5. Stay an active client for a 1 s trial | 5.4, 17.8 s | 10 | 860, 21,965 ns | 0.975 |
| 6. Keep the held estimate | 5.5, 17.8 s | 10 | 401, 952 ns | 0.975 |
| 7. Retract by age | 4.2, 17.8 s | 6 | 400, 952 ns | 0.975 |
| Other work on estimation; 48 of the seeds from here on | 4.0, 12.3 s | 1 | 398, 953 ns | 0.972 |
| 8. Carry until neither side of the offer is wider | 3.2, 12.3 s | 1 | 398, 478 ns | 0.972 |

1. One exchange is 1.25% of a 5 s window, so four chance losses broke the 95% limit. Only a later
   reply proves a loss, and replacements are limited to one request in 16, so a dead or overloaded
   server gets little extra load. The metric is unchanged and still counts link loss.
2. The guaranteed rate interval needs both directions, so the check waited for the end of a burst. The
   estimated rate is typically within 50 ppb after 1 s of one uncongested direction. Alone this gained
   little, because the same radios then waited on 4.
3. The violation was an assignment problem: both live parents of a radio were full of radios that held
   usable standbys elsewhere. Cancelling those would interrupt grantees, so the server sets the
   existing draining flag for them, and preempts them once they are standbys.
4. The published clock has its own hysteresis at 85% of the budget; a second one at 80% only delayed
   the lock.
5. A radio became a standby in the tick after a grant, and was preempted as the newest standby before
   its learned link had completed an exchange. The trial moved more radios to half-learned links, whose
   estimates are poor, which raised the error until 6. Trials before the first lock were removed
   again, because no link is learned then.
6. Estimates were weighted by interval width. After 70 s the held estimate's error is at most about a
   tenth of its bound, and a young link's is up to its whole bound. The first version changed the weight
   only while the interval was carried, which often ends at the first offer.
7. A suspected fault widened the held clock to its fourth-newest checkpoint. After the partition that
   one was two minutes old and gave a bound of 7 µs for the whole suspicion.
8. Under a one-way burst an offer was narrower than the carried interval, but its bound was 4,600 ns
   against 4,100. With it, 6 lasts until an offer is half as wide as the likely error; that was
   aimed at one error of 1,591 ns, and changed nothing on these seeds.

Changes 2 and 4 to 7 did not hurt the sweep: 9 failures in 3,200 schedules with them, 12 without.

## What did not pay

| Option | With it | Without it |
|---|---|---|
| Replace a link's checkpoint when the floor is first learned (48 seeds) | Median 4.3 s, 3 seeds over 10 s | 4.7 s, 1 seed |
| Try one-direction rate fits when refining the filter | 4.2 s, 3 seeds | 4.2 s, 3 seeds |
| Check the frequency with a one-direction fit instead of the filter | 4.2 s, 3 seeds | 4.2 s, 3 seeds |

Each was aimed at a slow radio in a log, and the tail did not change.

## Results on new seeds

No run had a violation.

| Scenario | Seeds | Slowest re-lock, s | Worst error | Rate share |
|---|---|---|---|---|
| storm, full size, after change 7 | 201-204 | 8.9, 11.7, 12.9, 14.2 | 767 ns | 0.972 |
| storm, full size | 401-403, 407-412 | 3.1, 3.7, 4.2, 4.5, 5.5, 7.1, 8.5, 9.9, 13.8 | 654 ns | 0.964 |
| storm, 10%, without link loss | 409-412 | 2.8 to 4.5 | 533 ns | 0.988 |
| carrier-chaos, full size | 403, 404 | 8.9, 2.5 | 321 ns | 0.965 |
| carrier-failover, full size | 401 | 0.3 | 226 ns | 0.968 |
| storm, `run`, 6,025 radios on 8 cores | 301, 304, 305 | 7.6, 2.2, 2.6 | 1,067 ns | 0.968 |
| storm, `run`, 9,040 radios on 8 cores | 301, 303 | 8.1, 9.6 | 453 ns | 0.976 |
| storm, `run`, 12,050 radios on 8 cores | 302, twice | 7.9, 8.3 | 588 ns | 0.799, 0.727 |

- Without link loss the share is what the servers answered: 79 of 80, which is the window's resolution.
- With 12,050 radios the machine was saturated, often only 1 to 3% idle, and one of the two worst windows
  came before the storm. Seed 301 ran before change 8.
- In carrier-failover, no radio changed parent when either grandmaster died.
- With 2% of the radios and 32 seeds each, carrier-chaos went from 10.3 to 5.8 s, and
  carrier-rolling-restart takes at most 3.8 s. The slowest case of carrier-chaos is a restarted radio,
  whose links are all new.

## The slow tail

Nearly every slow radio had lost its only learned parent, and had been denied as a standby by the others.
It locks on its carried interval once a frequency is checked, and must learn a delay floor before the held
bound reaches the budget. That takes about 2 s without a burst, but bursts last up to 15 s.

Each row is seeds 31 to 46 of a copy with 10% of the radios, and adds to the row above.

| Change | Re-lock, mean and worst | Seeds over 10 s |
|---|---|---|
| Version 0.2.0 | 4.7, 14.9 s | 2 |
| 9. Restart a young filter whose rate is wrong, and the [preemption delay](admission.md#a-neighbour-fails) | 4.1, 12.3 s | 2 |
| Move between two carried sources when one is half as wide; removed again | 4.1, 12.3 s | 2 |
| 10. Divide the standby rate among granted candidates | 3.2, 5.2 s | 0 |
| Other work on selection and estimation | 3.2, 5.7 s | 0 |
| 11. Narrow the held rate by the checkpoints | 3.0, 4.1 s | 0 |

These are maxima over 3,000 radios, so any change moves them. A build between the fourth and fifth rows
had 11.3, 9.9 and 9.1 s on the same seeds.

9. Under a one-way burst, the filter moved its good envelope to each new fit, but kept a rate that was
   several ppm off. Of 3,000 new access links under an upstream burst, over 10% had not passed the
   frequency check after 15 s. Now the 90th percentile is 3.8 s and the worst 7.8 s. Ratios of 1 to 2 for
   the restart gave the same result. If the burst begins in the link's first 0.5 s, 1% still take over 9 s.
10. The dead parent kept half of the standby rate. The remaining candidate now gets 3 exchanges a second
    instead of 1.5.
11. We had taken the held bound for a given, but over half of it came from the offer's rate interval. The
    phase gained since a checkpoint limits the rate more closely. After 70 s the bound of 600 radios has
    a median of 3,171 ns instead of 3,844, and a maximum of 3,841 instead of 4,606. Seed 71 went from 10.7
    to 2.7 s. It applies only without an active parent, and not if any checkpoint excludes the
    estimated rate. A sweep of 4,000 schedules passed.

At full size, with no violation and a rate share of at least 0.964:

| Seeds | Slowest re-lock, s | Worst error |
|---|---|---|
| 31-39, before change 11 | 3.7, 4.3, 4.4, 4.4, 6.9, 7.3, 7.5, 8.2, 10.1 | 540 ns |
| 31-39 | 2.9, 3.1, 3.6, 4.0, 4.5, 7.9, 8.3, 9.3, 12.0 | 538 ns |
| 501-516 | 2.6 to 9.1 | 900 ns |

## Links that were never learned

One `run` of 0.3.0 re-locked in 12.2 s. A full-size seed costs 15 core-minutes and rarely has such a
radio, so we built scenarios in which every radio loses its only learned parent:

- **New:** 96 radios have never reached their alternate. Seeds 49 to 348.
- **Brief:** they were its standby for 1 to 100 s, as when a full relay preempts them. Seeds 1 to 150.

The slowest radios were not on new links, as we had assumed, but on those with a few old samples.

| Change | New: worst, and seeds over 5 s | Brief: worst, and seeds over 5 and 10 s |
|---|---|---|
| 0.3.0 | 11.2 s, 67 | 12.5 s, 59, 5 |
| 12 alone. Test the held rate against the samples | 4.8 s, 0 | 13.3 s, 22, 6 |
| 13 alone. Restart a barely learned link after a gap | Does not apply | 8.9 s, 17, 0 |
| Both | | 7.2 s, 3, 0 |

12. Under a one-way burst, a young filter could stay 400 ppb off for 10 s. The node already knows which
    rate to expect, and at that rate three packets that met no queue are level. In a separate model with
    five delay distributions, a rate 1 ppm off passed within 10 s in at most 6 of 1,000 trials, and one
    5 ppm off in none. Only the last 4 s count, because older samples confirm the rate from before a step.
13. After the partition, such a link's interval was milliseconds wide. It took its own error for a fault,
    and the node had to cover that whole interval. It now starts over if it is under 24 s old and its
    interval is wider than its round trip.

| Storm | Seeds | Slowest re-lock | Rate share |
|---|---|---|---|
| 5% of the radios, 0.3.0 | 1-96 | 9.6 s | 0.968 |
| 5% of the radios | 1-96 | 3.3 s | 0.971 |
| Full size | 701-716 | 2.3 to 3.8 s | 0.965 |
| Full size, `run`, 32 cores, `--duration-s 260` | 1-3 | 2.6, 3.0, 2.5 s | 0.973 |

The second live run was void, because a relay waited for a core during start-up.

## What remains

A link that was a standby for about 40 s, and then silent for 150 s, can still suspect a fault under a
burst. With 28 such radios in each seed, 7 of 400 seeds took over 10 s, the worst 20.7 s.
The storm itself has not shown this case.

| Option | Seeds over 10 s | Why not |
|---|---|---|
| Restart every link under 48 s old after a longer gap | 0; worst 6.2 s | A young link copes badly with a route change: `relock-after-shortening-ramp` missed the 30 s in 30 of 64 seeds, against 1 |
| The same, only if the floor's margin is over 5 µs | 7 | No gain |
| Keep the link, and reset only its filter's envelopes | 9 | No gain |
