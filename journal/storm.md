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

## What remains

A radio whose only learned parent has died stays locked on its carried interval until about 16 s after
the partition. It must learn a delay floor by then, which takes about 2 s without a burst. Bursts last
up to 15 s, with gaps from 0.5 s. A radio whose held bound is already above 4,400 ns cannot keep any lock
for 10 s before the burst ends. So no design with this held bound meets 10 s on every seed.

The rest of the tail is not physics. In the slowest logs that we read, the full rate went to a link
whose young filter had a wrong rate after a burst, while the other candidate got 1.5 exchanges a second.
Alternating the full rate between unlearned candidates was not tried.
