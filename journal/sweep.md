# Random fault sweeps

All figures are `simulate`, on 32-core AMD EPYC virtual machines.

## Problem

Fixed scenarios cover the faults that their author thought of. With a correct checker, 17 of the 18
files in `scenarios/faults/` passed on the first working node, while more than 1% of random schedules
failed. A random schedule can also be impossible for any node, and a sweep with such failures teaches
its users to ignore it.

## What counts as fair

| Option | Outcome |
|---|---|
| Draw anything, and excuse failures afterwards | Rejected: it moves judgement from the checker to the reader |
| Separate the events in time | Rejected: most failures without a silent fault needed overlapping events |
| Overlap freely, and exclude only what physics rules out | Chosen; docs/lab.md lists the five exclusions |

Half of the events start within 5 s of the previous event's start or undo. Small networks keep a
schedule at 0.55 to 0.7 core-seconds: 10,000 took 7 min 15 s on 16 threads. The generator was changed
once, after seed 1, to make it harder (phase jumps from 10 µs, not 30 µs; frequency steps from
300 ppb, not 500). It was narrowed once, later.

## Results

Each row uses a new seed, on a later version of the node.

| Seed | Schedules | Failed | Causes |
|---|---|---|---|
| 1 | 1,200 | 17 | A longer route never accepted after a gap; a frequency ramp learned as a delay floor; a radio's own fault ended its dispute early |
| 2 | 1,500 | 10 | Frequency ramps in 9 |
| 3 | 3,000 | 24 | Ramps again; a restarted relay forgot its dispute and locked to a faulty grandmaster; one checker error |
| 4 | 3,000 | 4 | Disputes after a node's own ramp or restart; a route ramp at a restart |
| 5 | 3,000 | 4 | A suspected grandmaster stayed usable during a burst; a restarted parent ended a dispute; one checker error |
| 6 | 10,000 | 7 | Two `bound`, four `relock`, one `availability` |
| 11 | 2,000 | 5 | Two `bound` (a restart in a dispute; a kept floor), three `relock` |
| 12 | 2,000 | 2 | `relock` after route changes |
| 13 | 2,500 | 0 | |
| 21 | 10,000 | 5 | All `relock`. 929, a lasting suspicion, is fixed. Open: 728, 2020 and 2585 after route changes, and 5110 on a slow standby |
| 22 | 10,000 | 9, then 7 | Two `traceability` failures of the lease, fixed. The other seven are open, in `scenarios/known-failures/`; three exceed the bound |

Fixed failures are in `scenarios/regressions/`. `sweep-1-464` failed again after a later change, so
the files are worth their size. No schedule produced a loop or early service.

Five failures of seed 6 remained; 565 has since been fixed. Each is a missed timeout, not a
wrong time:

| Index | Symptom |
|---|---|
| 565, 1726 | A node that restarts below a relay with a permanent silent fault stays in dispute |
| 1919, 8000 | A 10 s route ramp and its undo: re-lock after 31.5 s and 32.7 s |
| 2780 | A restart during two route changes: re-lock after 37.9 s |

### After the rework of route changes and disputes

The checker is [stricter](checker.md) in these rows, and the generator has one more
[exclusion](second-reviews.md). Runs were stopped when the code changed, so the counts are approximate,
except the last. The seven failures of seed 22 are fixed.

| Seeds | Schedules | Failed | Code |
|---|---|---|---|
| 100 to 102 | 14,000 | 15 | ba62c51, with its own checker |
| 140 to 142 | 15,500 | 6 | bf6c2ef |
| 170 to 172 | 24,500 | 4 | afb3183 |
| 200 to 202 | 17,000 | 5 | 3052c9c |
| Nine from 1300 | 34,500 | 1 | ceacfc8 |
| 2001 to 2010 | 100,000 | 8, in five seeds | 7193b96 |

One lucky row suggested a rate of 1 in 30,000; the rate was near 1 in 12,000.

### After the fixes for restarts and for slow links

[wrong-sources.md](wrong-sources.md) and [slow-and-young-links.md](slow-and-young-links.md) have the
fixes. The generator is unchanged: two further exclusions were [rejected](second-reviews.md).

| Seeds | Schedules | Failed | Code |
|---|---|---|---|
| 4061 to 4063 | 33,000 | 3 | 982b1a5 |
| 6001 to 6010 | 100,000 | 6, in five seeds | d148664 |
| 7001 to 7010 | 100,000 | 6, in three seeds | 2fb610a |

Nearly every earlier failure is fixed, yet 6 against 8 is no measurable gain. The failures are a long
tail of single causes, and each change of the estimator draws new ones: 0.2.0 passes four of the last six.
Only one class recurred: a relay whose frequency ramps.

### After the drift monitor

One sweep of 100,000 finds too few failures to rank their causes, so this round began with 340,000.
[frequency-ramps.md](frequency-ramps.md), [wrong-sources.md](wrong-sources.md) and
[link-failures.md](link-failures.md) have the fixes. The generator is unchanged.

| Seeds | Schedules | Failed | Code |
|---|---|---|---|
| 8006 to 8039 | 340,000 | 17, in 14 of 34 seeds | 0.3.0 |
| 8762 to 8785 | About 215,000 | 14 | 31fcfef |
| 8862 to 8877 | About 150,000 | 6 | 106f21e |
| 1, and 10001 to 10024 | 250,000 | 5, in 5 of 25 seeds | 6c82a64 |

The second row is no better than the first, although all 17 were fixed: 0.3.0 passes 11 of its first 12.
Each fix had passed a sweep of some thousands by itself. A rule that fails once in 50,000 shows only in a
sweep of this size, so one is needed after each group of changes, not only at the end. 0.3.0 passes three
of the last five. With 17 and 5 events, the fall from 5 to 2 in 100,000 is likely but not certain.

Leads, with the files in `scenarios/known-failures/`:

| Files | Lead |
|---|---|
| `unmeasured-frequency-ramp`, `route-change-during-frequency-ramp` | Bursts or a route change hide the ramp from the drift monitor. A route change during a ramp is measured against a wrong held phase |
| `slow-ramp-of-only-grandmaster` | The monitor runs only on young and recently broken links. Each 24 s floor window could feed it; not tried |
| `own-ramp-ends-during-pause` | A paused node cannot see its oscillator jump. 0.3.0 passed only because it was still in dispute |
| `first-lock-below-ramping-relay` | Without a held clock, a node cannot overrule its parent's dispute |
| `grandmasters-drift-apart` | No evidence favours either grandmaster, so both sides hold over |
| `grandmaster-step-on-radio-link` | A radio's link needs over 10 s to show 300 to 500 ppb. The file's first seed now passes, and 7 of 12 others fail; it has one of those |
| `step-followed-by-wide-standby` | A standby 20 µs wide follows a step without a fault, and then counts as a conflicting grandmaster |
| `shorter-route-on-congested-standby`, `route-change-in-two-outages` | Not traced |
| `longer-route-during-outage`, `first-lock-on-longer-route` | With `min_round_trip_ns`, the packets equal those of a one-way queue |

## Large scenarios

| Scenario | Size | Result |
|---|---|---|
| `storm`, first working node | 30,125 radios | 42 `relock` violations |
| `storm`, two later versions | 30,125 radios | No violation. Re-lock median 0.57 s, worst 15.6 s and 21.4 s. `min_rate_share` 0.951 |
| `carrier-rolling-restart` | 400 relays, 768 radios | No violation. Worst error 269 ns, worst re-lock 4.0 s |
| `day` | 20 radios, 24 h | No violation. Worst error 181 ns |
| `day` | 1,000 radios, stopped after 5.4 h, so without a verdict | Worst error 200 ns. Memory constant at 50 MiB; 31 times real time on 5 cores |

`min_rate_share` includes the link's own packet loss, and one exchange is 1.25% of a 5 s window. The
full `carrier-chaos` had a window of 0.941 before its first fault, so 0.951 does not by itself show
that a relay starved a client.

## Where a sweep's time goes in 0.8.0

`perf record` over 48 core-seconds of `sweep --seed 881001` (`simulate`). A plain schedule takes about 0.9 core-seconds, and a lifecycle schedule 0.5.

| Part | Share |
|---|---|
| The nodes' own code, with the libraries that it calls | About 60% |
| The simulator and the checker | 25%; the oscillator models and their Gaussian draws are 10% with `libm` |
| The kernel, on a shared machine | 4% |
| The oracle's solver | 3% |
| Prefetching, which a small network does not need | 2% |

No function has over 2.6%, so nothing was changed. A cheaper Gaussian draw would redraw every schedule.
