# Independent check

## Problem

The lab's checker was written beside the product, and the lab's links are models. A wrong
assumption that both share would pass every test. `tests/independent/` was written from the promises
and the manual, without reading the lab's checker, and runs the shipped daemon on separate machines.

## Promises

| Promise | Observed by |
|---|---|
| Time never steps back, across restarts too; slew is at most 100 ppm | Every page at 16 Hz or more, between two raw clock readings |
| The bound holds, also on a dead or paused daemon's page | Causality between readers, and an interval on true time for every read |
| Locked implies a bound and an error within the budget | The same reads. 5 µs can be judged only in the lab's traces |
| No loop; a lock traces to its healthy grandmaster within 2 s | The published parents of all nodes on one timeline |
| First lock in 90 s, re-lock in 30 s | The same timeline, with working paths from the fault log and the readers' messages |
| A restarted relay serves nothing before it locks | A PTP client in the reader that requests Sync five times a second; changes of parent |
| The state file is only a hint | Restarts with kept, empty, corrupt, stale and other nodes' files, and power cuts. These daemons declare no asymmetry, so saved floors can be judged only in the lab |
| A refusal outlasts a restart | The trace of `faults/refusal-across-restarts.toml`. It fails if a power cycle removes the refusing relay's page |
| Two releases work in one tree, and continue each other's pages | `launch --first-daemon` |
| A reading's members describe one instant within the call; the epoch survives restarts; free-running is unbounded; the UTC offset reaches every node | Every read |
| The log is one JSON object a line | Every daemon's log. Dispute alarms are counted too |
| The daemon survives its peers' faults | Its exit status |

Not observed: the frequency check itself (only its result), admission ranks, drain, reload,
authentication, request limits, third-party peers, metrics, leap seconds, the gentle slew while
locked and the steered PHC. Each has its own tests.

## Design

| Question | Choice | Why not the other |
|---|---|---|
| Causality alone, or also an interval on true time? | Both | In one run, causality compared 1.8 million pairs and the interval covered 20.6 million reads. The interval needs an assumption (2 ppm) and causality needs none |
| Collect all records, or reduce them on each host? | Reduce | 1.2 GB of readings became 3 MB with the logs, and the merged check takes 7 s |
| Take host faults from the injector's log, or from the records? | Records | It then works with any injector, and sees outages that nobody planned |

## The checker can fail

`test_independent_checker.py` edits the reads of a correct network, on both sides of each limit:
6,258 and 6,259 ns in 1/16 s, a lock 1.9 and 2.1 s past its chain, 29 and 31 s of holdover.
`test_independent_check.py` falsifies the records of real daemons, and checks the control scenario
with undeclared asymmetry.

It also raised false alarms, each corrected in the checker:

| Alarm | Cause |
|---|---|
| `traceability` in 4 of 40 random schedules | It let a pause outlive the process that was paused |
| `traceability`, once in a one-machine `run` | A relay took a parent 6 ms before both grandmasters died, between two steps of the replay |
| `relock` 10 s after a silent fault's undo | It did not restart an excused timeout, as the manual says. The first correction excused every timeout up to 40 s after an undo; a second review rejected that, and now only one that expires in an excuse restarts |
| `slew` in 4 of 227 sweep schedules | It compared reads after an excuse with reads before the excused step |
| `traceability` in 2 of them | A grandmaster was healthy for 12 or 21 ms between two faults, less than a step of the replay |
| `traceability` in 1 of them | It paused a node that had not started |
| `monotonic` after the undo of a node's own step of 37 s | It compared later reads with the excused ones |
| A re-lock time of 26 s for a radio that never left `locked` | Its ancestors changed grandmaster four times, 6 to 8 s apart, and the 0.3 s for which each new identity travelled counted as a lost lock. That interval is now judged by `traceability` alone |

## Lab traces

| Input | Result |
|---|---|
| `simulate`, 18 fault scenarios and chain-9, seed 4711 | Two `relock` violations, which the lab's checker reported too: a radio still in holdover 60 s after its own frequency ramp ended, and 40 s without a lasting lock at depth 8 of chain-9. Neither remains at c6c701a |
| `simulate`, 40 random schedules of 4 to 30 crashes, pauses and partitions on metro, seed 815 | No violation |
| `simulate`, carrier-failover and carrier-chaos with `radio_scale` 0.002, seed 815, 12.7 million reads | No violation |
| `run`, demo | No violation |
| `simulate`, schedules 0 to 599 of sweep seed 902, after the corrections | No violation in either checker. One trace was refused: a grandmaster that never started has no row |

Where re-lock is slowest, the two checkers agree: 9.28 and 9.29 s for one-way cuts, 9.81 and 9.75 s
for route changes.

## Separate machines

`run` on 24 virtual machines of 4 cores, joined by user-space tunnels with a median round trip of
1.8 to 2.8 ms. Their processors differ in speed and are shared. Both grandmasters were on one
machine, with 400 relays 8 deep and 3,000 radio processes on the others, all with the default
oscillator limits. Each hop adds about 0.55 ms of bound, so a trial with a budget of 5 ms locked none
of the deepest radios sampled. The budget was set to 20 ms. A radio took 0.17% of a core; with the
tunnels and the hypervisor, 148 daemons took 2.6 cores.

In 320 s: 611 kills, 382 pauses, a partition of 6 machines, two one-way partitions, a pause of 3
machines, and power cuts of 3 machines and of the grandmasters' machine.

### First run, at a508a75: re-lock failed

No wrong answer in 20.6 million reads: the worst proven error was 4.2 ms, and at most 0.50 of its
bound. But 687 nodes missed the 30 s re-lock, and 803 ended in holdover.

The daemons reported `bound_over_budget`, so the first guess was a slower network. That was wrong:
the round trips were steady, and a relay in holdover for 58 s had a bound of 4.5 ms.

A clock in holdover removed any offset above 5% of its budget before it locked. It may slew only at
100 ppm less the uncertainty of its rate. Eight links with a millisecond of uncertainty each leave
almost nothing: the median error at depth 8 grew at 5 ppm throughout. The lab had not shown this,
because its rate intervals are far narrower. A lock now waits only for a slew of up to 1 s.

### After the fix, at 4bf9a88

The second run repeated the first with the same seed, limits and faults. The third had the same
schedule on four times as many machines for each host fault. Its budget was doubled beforehand,
because each tunnel carried more traffic. Each was run once.

| `run` | First | Second | Third |
|---|---|---|---|
| Machines, cores each | 24, 4 | 24, 4 | 100, 7 |
| Radio processes | 3,000 | 3,000 | 30,000 |
| Phase budget | 20 ms | 20 ms | 40 ms |
| Kills, pauses of processes | 611, 382 | 611, 382 | 3,152, 3,082 |
| Reads, causality pairs (millions) | 20.6, 1.8 | 20.6, 1.8 | 184.0, 29.2 |
| Nodes with a violation | 687 | 0 | 0 |
| Slowest completed re-lock of a radio | 68.0 s | 17.0 s | 19.3 s |
| Radio time on a working path without a traceable lock | 16.2% | 3.5% | 4.2% |
| Worst proven error | 4.2 ms | 7.1 ms | 14.1 ms |
| Worst proven error over its bound | 0.50 | 0.57 | 0.70 |

### Deep nodes on such links were hardly steered

The fix restores the lock but not the slew. In the second and third runs, the worst radio's error
grew linearly for all 320 s, at 22 and 40 ppm, which match the largest frequency offsets between
machines. The median error at the end of the second run was below the resolution down to depth 4,
1.3 ms at depth 6 and 2.8 ms at depth 9. The bound covers this. But at that rate, a run of about 11
minutes would take that radio over its budget and into holdover, unless its rate interval narrowed
first. No run was that long.

[slew-policy.md](slew-policy.md#a-rate-interval-from-the-nodes-own-history) has the cause and the fix.

## Repeats on later code

The 24-machine run was repeated twice with the same seed, limits and faults (`run`).

| Commit | Violations | Slowest radio re-lock |
|---|---|---|
| 5cfe9d6 | 2 `traceability`, at 150.06 and 248.03 s | 17.75 s |
| 3a1881b | 10 `traceability`; those listed are at 150.03 and 248.25 s | 16.25 s |

The guess was a lease issued during a relay's pause, which a sweep had just found. 3a1881b fixes
that, and the violations remained.

### The cause: a lease older than the published grandmaster

The node was wrong. The published parents of one radio at depth 9 and of its ancestors show it:

| Time, s | Event |
|---|---|
| 148.03 | It moves from a chain to gm-1 to a chain to gm-0, and keeps publishing gm-1 on its old lease |
| 148.38 | Both grandmasters are killed |
| 148.50 | The first lease of gm-0 that is younger than the new edge arrives. It publishes gm-0 |
| 150.08 | Its last locked read, on the last lease of gm-0 |

Its chain had ended at gm-0 within 2 s, which was all that the lab's checker asked. But it had last
ended at the grandmaster that the radio *then* published 2.05 s earlier. The 248 s cases that were
traced are the same, with a relay killed or an ancestor changing grandmaster twice. The two
instants recurred because the schedule breaks many chains there while nodes are still changing
parent after the previous fault.

The promise can be read either way, so the node now meets both readings and both checkers test
both. A new identity travels down on the old lease, and a node extends its lease only from one
issued after it published that identity. `simulate`, seed 1:

| Scenario | Before | After |
|---|---|---|
| `faults/failover-then-loss.toml`, violations | 3 | 0 |
| The same, `max_relock_s` | 0.41 | 0.60 |
| `faults/ring.toml`, `max_relock_s` | 2.06 | 2.23 |
| carrier-failover at `radio_scale` 0.01, `max_relock_s` and `locked_ratio` | 0.32, 1 | 0.32, 1 |
| carrier-chaos, the same | 3.24, 0.7660 | 3.24, 0.7655 |

## Runs with both fixes

`run` on 24 machines of 4 cores, with 3,000 radios and a budget of 20 ms, each run once. The long run
used `--duration-s 1020 --first-fault-s 40 --last-fault-s 960 --fault-interval-s 13 --seed 77`, and
19 host faults that included a 60 s partition of 11 machines. Re-lock times no longer count a change
of grandmaster as a lost lock; by the earlier rule, the first two rows had 16.5 and 26.0 s.

| Commit | Seconds | Kills, pauses | Reads, millions | Violations | Slowest radio re-lock | Worst proven error | Worst error over bound |
|---|---|---|---|---|---|---|---|
| 286ac95 with the slew fix | 320 | 611, 382 | 20.7 | 0 | 5.9 s | 4.4 ms | 0.50 |
| 14aa62e | 1,020 | 2,815, 1,719 | 65.5 | 0 | 15.6 s | 6.4 ms | 0.58 |
| 114bb3b | 320 | 611, 382 | 20.7 | 0 | 4.3 s | 7.1 ms | 0.58 |
| 23ad6cd, seed 78 | 320 | 611, 382 | 20.7 | 0 | 4.0 s | 7.0 ms | 0.57 |
| 26d6194 | 320 | 611, 382 | 20.6 | 22 `traceability`; 0 with the corrected checker | 4.3 s | 5.5 ms | 0.57 |

In the third, one machine ran 5.8 s behind the others, so its nodes ended in holdover after their
parents had stopped.

Open: the long run logged two false disputes, one at a relay and its radio and one at a radio. Each
lasted 3 s and broke no promise. Their cause is unknown.

### A stalled machine is not a cut link

All 22 reports at 26d6194 were radios of one machine, which stalled unplanned from 94 to 113 s. Its
reader made as few as 3 rounds a second, and replies took up to 1.8 s. The checker took every 1 s gap
between replies for a cut, 160 in all, although the daemons were still exchanging packets: one radio
went from holdover to locked inside such a cut.

A cut is now a run of requests that were sent and never answered. On the same records, that finds no
such cut in the stall and no violation. It finds all three partitions on the same host pairs as
before, up to 0.2 s longer. A test shows that a 2.5 s loss is reported and a 2.5 s delay is not.

## Runs for 0.2.0

`run` at 7193b96, once each, with the schedule of the first runs (320 s, seed 2).

| | 24 machines of 4 cores | 100 machines of 7 cores |
|---|---|---|
| Radio processes, phase budget | 3,000, 20 ms | 30,000, 40 ms |
| Kills, pauses of processes | 611, 382 | 3,152, 3,082 |
| Reads, causality pairs (millions) | 20.6, 1.8 | 183.9, 29.1 |
| Violations, disputes | 0, 0 | 0, 0 |
| Slowest re-lock of a radio, of a relay | 4.6 s, 3.0 s | 4.8 s, 3.3 s |
| Worst proven error | 5.5 ms | 8.5 ms |
| Worst proven error over its bound | 0.55 | 0.57 |

## The check of 0.3.0

### Upgrade

`run` on one machine at 107b3c3, with 16 relays and 60 radios for 165 s, and 39 kills each.

| First daemon, then | Violations | Corrupt state files, files ignored |
|---|---|---|
| 0.2.0, then the new one | 0 | 13, 13 |
| The new one, then 0.2.0, read by the old library | 0 | 11, 11 |

A relay also restarted with each of 20 malformed, extreme or foreign state files. It served again
within 3.3 s, and its bound and its radio's held.

### What the new state file broke

The traces of all 25 fault scenarios and 39 of 40 regressions passed (`simulate`, 107b3c3, seed 9031).
The other, sweep-1-161, failed only this checker's stricter `relock` after a silent fault.

The defects appeared when the same restart was simulated with a kept and with an empty disk, while
the route or an oscillator changed.

| Defect at 107b3c3 | Evidence | Outcome |
|---|---|---|
| A saved floor was trusted after the route had shortened | `bound` failed in 10 of 300 cases, and in 1 with an empty disk. The worst lock was 201 µs off | Fixed. At deddd56 the same 2 of 1,200 fail with either disk |
| A relay kept its epoch after a 2 µs step while it was down | 2 of 300 step cases had one or two reads outside a child's bound | Changed in 0768171, with a regression scenario. The 300 cases were not repeated |
| A grandmaster stepped while it was down | 4 of the 300 had a 0.3 s untraceable lock, in 0.2.0 too | None at deddd56 |
| A daemon that restarted without a parent lost the UTC offset and a pending leap second | `run`: 37 s, marked not valid, instead of 38 s | Right at deddd56 |

Open, and in 0.2.0 too:

- The 2 of 1,200 are a shorter route under a one-way queue that imitates the previous floor. At
  913d324 both violate `accuracy`, with errors of 6 and 20 µs.
- 8 of the 300 step cases miss `relock` at deddd56: a relay's only parent steps by 2 to 4 µs near its
  restart.
- In 2 of them, the only grandmaster steps by 2 µs as its relay goes down for 15 s, and is followed.

### Separate machines

`run`, once each for 320 s, with the host faults of the first runs.

| | 24 machines of 4 cores | 100 machines of 7 cores |
|---|---|---|
| Commit, seed | d148664, 301 | 2fb610a, 302 |
| Radio processes, phase budget | 3,000, 20 ms | 30,000, 40 ms |
| Kills, pauses of processes | 611, 382 | 3,155, 3,082 |
| Reads, causality pairs (millions) | 20.6, 1.8 | 184.1, 29.0 |
| Violations, disputes | 0, 0 | 0, 0 |
| Slowest re-lock of a radio, of a relay | 4.6 s, 4.6 s | 5.4 s, 5.2 s |
| Worst proven error | 4.2 ms | 8.7 ms |
| Worst proven error over its bound | 0.47 | 0.62 |

On both machines whose logs were read, the power cut at 85 s left the state files unreadable: 148
and 307 of them. The daemon renames a new file without `fsync`, so a cut soon after a save also loses
the previous version, and with it the evidence of a start-up queue.

## The check after 0.3.0

The drift monitor, the dispute rules and the lease rule changed, so the check compared the new code
with 0.3.0 on the same seeds. A throwaway generator drew chains, ladders and rings, most of 1 to 3
levels and 60% of them with bursts, in 18 families aimed at those changes. Many of the scenarios that
failed only on the new code were then repeated on 32 seeds.

### Defects found

`simulate`, failing seeds of 32.

| Scenario | Promise | 0.3.0 | When found | At 6c82a64 |
|---|---|---|---|---|
| The only grandmaster restarts during its ramp, and stays refused after the undo | `relock` | 0 | 21 | 0 |
| A radio restarts during its own ramp | `relock` | 0 | 8 | 0 |
| A radio restarts below a ramping relay | `relock` | 0 | 5 | 0 |
| A relay restarts just after its own 310 ns step | `bound` | 4 | 17 | 0 |
| The only grandmaster ramps at 1.8 times its relay's declared drift | `accuracy` | 2 | 11 | 2 |
| A radio's own ramp is undone while its only parent is down. `bound` fails on every seed in each version | `accuracy` | 3 | 15 | 4 |
| Two grandmasters drift apart, and the first relay's widened offer hides that from the second | `accuracy` | 21 | 16 | 0 |
| The same | `relock` | 20 | 16 | 29 |
| A relay's own ramp is undone while it is paused | `bound` | 0 | 32 | 32 |

The last row is an open regression, `known-failures/own-ramp-ends-during-pause.toml`. A node now
locks through its own ramp, so its page has a narrow bound when the accumulated phase vanishes.

The log also gave `bound_over_budget` as the reason for an expired lease. 3201390 corrects that.

Totals hid these defects: when they were found, 30 and 32 of 4,032 random ramp runs failed. One report
was wrong. The error during a one-way delay ramp was over three times worse in 7 of 262 runs and
over three times better in 1. The next 875 seeds gave 16 and 11, and the final 400 gave 5 and 5.

### Random scenarios

`simulate`, on seeds that no fix had seen.

| Families | Runs | Failing, 0.3.0 | Failing, 6c82a64 |
|---|---|---|---|
| Start-up with kernel or coarse timestamps; temperature ramps up to the declared drift; one-way and two-way delay ramps | 1,600 | 0 | 0 |
| Up to 40 pauses of 0.03 to 2.5 s; grandmaster restarts; outages at depths 8 to 16, and on links of a millisecond | 1,600 | 0 | 0 |
| A grandmaster ramps at 0.1 to 300 ppb/s; half with an outage | 800 | 5 | 6 |
| A relay or radio ramps | 800 | 0 | 0 |
| The same with an outage | 800 | 8 | 11 |
| A phase or frequency step at any node; some with an outage | 1,200 | 7 | 6 |
| Relays at 1 to 16 and radios at 1 to 8 exchanges a second | 400 | 62 | 65 |

The failures at low rates are all `relock` or `availability`, and 61 have relays at 1 or 2 Hz. The
other 23, grouped by their events:

| Count | Events | Promise |
|---|---|---|
| 7 | A node's own ramp is undone during or just before its crash or pause | `bound` |
| 3 | The only grandmaster ramps at under 0.3 ppb/s without end | `accuracy` |
| 1 | A relay is power-cycled below its only grandmaster, which has stepped | `bound`, `accuracy`, `traceability` |
| 4 | The same with a second, healthy grandmaster | `availability` |
| 5 | A node restarts during its own silent fault | `relock` |
| 3 | A grandmaster ramps at under 0.4 ppb/s | `relock` |

| Mean over runs | 0.3.0 | 6c82a64 |
|---|---|---|
| `locked_ratio` when a relay or radio ramps | 0.927 | 0.960 |
| `max_parent_changes` when a relay ramps | 11.7 | 4.4 |
| `max_relock_s` after a relay's step | 4.3 | 5.4 |
| `max_relock_s` after grandmaster restarts | 1.64 | 1.89 |
| `max_relock_s` after short pauses | 0.71 | 0.82 |

Both checkers gave the same verdict on 1,200 traces of 6c82a64, of which 16 fail. On the commits
before it, this checker alone reported six traces:

- Five were its stricter `relock` after a silent fault. In three of them, a node's own step of 5 to
  23 ms and its undo each needed a slew, and the checker allows for only one.
- One was `traceability`. A relay stayed locked for 2.3 s after its links were cut, and for 1.7 s
  after its grandmaster was paused. The promise concerns the chain of published parents, which held.
  This checker also ends a chain at a cut.

### Separate machines

`run` at 6c82a64, once each for 320 s, with the host faults of the first runs. On 24 machines, they
came about 24 s later in the schedule.

| | 24 machines of 4 cores | 100 machines of 7 cores |
|---|---|---|
| Seed | 401 | 402 |
| Radio processes, phase budget | 3,000, 20 ms | 30,000, 40 ms |
| Largest median round trip | 4.6 ms | 10.8 ms |
| Kills, pauses of processes | 626, 379 | 3,140, 3,082 |
| Reads, causality pairs (millions) | 20.6, 1.8 | 183.9, 28.8 |
| Violations, disputes | 0, 0 | 0, 0 |
| Slowest re-lock of a radio, of a relay | 4.7 s, 4.9 s | 5.1 s, 5.0 s |
| Worst proven error | 4.5 ms | 8.9 ms |
| Worst proven error over its bound | 0.47 | 0.58 |
| Corrupt state files scheduled, files ignored | 131, 130 | 675, 629 |

The power cuts no longer leave state files unreadable. In the smaller run, the three machines of 148
daemons that lost power ignored 3 to 5 files each, and one that kept power ignored 8.

### Upgrade

`run` on one machine with `launch --first-daemon`: 32 relays 8 deep and 100 radios for 165 s, with 43
kills. A node changes version at its first kill, so the tree is mixed from 25 s on. The new library
read all pages.

| First daemon, then | Violations | Slowest radio re-lock | Corrupt state files, files ignored |
|---|---|---|---|
| 0.3.0, then 6c82a64 | 0 | 3.7 s | 5, 5 |
| 6c82a64, then 0.3.0 | 0 | 3.8 s | 8, 8 |

## The check of 0.5.0

### Promises added

| Promise | Drawn by `simulate_random.py` |
|---|---|
| Within the declared limits, no safety promise fails, `frequency` included | Drift, wander, asymmetry and reference error at their limits; 1% of runs last up to hours |
| A proven link holds under any queue | Constant, narrow, growing, sawtooth and stepped queues, with faults near their start and end |
| A surveyed link holds within its window, across restarts too | Queues of up to 94% of the window, with every disk state |
| Weighted standbys form no loop, and trace to one grandmaster | Several parents, and relays that list each other |
| The bound holds in grandmaster holdover, on a local reference and on a calibrated link | Reference losses at the offset limit; undeclared asymmetry of up to 9 µs |
| A read fails after a PHC reset, even if the daemon is stopped | Link flaps with steps |

Silent faults, and so the rules for a broken limit, were not drawn.

### Results

`simulate`. A run with a broken limit is not judged.

| Code, seeds | Pass | Broken limit | Only `availability`, `relock` or `recovery` | Unsafe |
|---|---|---|---|---|
| Shortly before 0cf2673, 101 to 4,100 | 3,124 | 629 | 214 | 33 |
| 0cf2673, 10,001 to 16,000 | 4,742 | 948 | 302 | 8 |
| 95469a4, 30,001 to 32,000 | 1,546 | 364 | 88 | 2 |

The first 41 unsafe runs are safe without their PHC steps, and the last 2 have the second symptom below.
The first defect is open. The second is fixed: a jump now fails the reads of a page that never locked too,
until the daemon detects it.

| Defect | Runs | Reproduction |
|---|---|---|
| The reset detector's tolerance grows at 200 ppm while the daemon is stopped. Reads fail for 2.2 s, then succeed 1 ms off with a bound of 152 ns | 29 | On `minimal.toml`, pause the relay at 50 s and step its PHC by -1 ms at 50.5 s |
| A stopped node that never locked keeps publishing its parent after its PHC steps back, which violates `traceability` | 14 | Seed 12022 |

The manual gives that tolerance, so such a step is a silent fault, although the lab does not list it as one.
After the first row, the generator drew steps of 1 s in place of 1 ms, so it no longer shows the first defect.

Its own check of 11.9 million reads failed no run that the lab's checker passed. `check-trace` found no
safety violation in 110 of 111 further runs. In the other, it reported the page of a grandmaster that crashed 1 ms
after its start, 0.12 s later and so within the 2 s of `traceability`.

Some missed locks need no event. Reduced, seed 1202 has no lasting lock on a surveyed link with slots of 15.625 ms,
and seed 1473 locks late behind four switches at a load of 0.88.

`run` on one machine with 5 loopback hosts, 24 relays and 60 radios for 140 s, twice: no violation in 461,000 reads.
