# One checker for live and simulated runs

## Problem

The checker samples 30,000 to 300,000 nodes at 16 Hz from many threads. Four promises concern one
read. The other five concern several nodes at one instant, but nodes are sampled at random phase: a
relay that drops its edge 10 ms before its neighbour takes the reverse edge looks like a loop in any
snapshot of last samples.

## Options

| Option | Outcome |
|---|---|
| A barrier each sample period, then a walk of the parent graph | Rejected without building. It needs a tolerance for skew, which hides every loop shorter than a period, and it couples the threads |
| Store every sample and judge afterwards | Rejected by arithmetic: 200 million samples for `carrier`, 1.4 billion for `day` |
| Judge reads per node, log only status changes, judge the logs at the end | Chosen |

A clock record is a function of oscillator time, so the checker evaluates the old and the new record
at each activation and bisects a record for the nanosecond at which its lock or edge expires. True
time between two samples is interpolated, except across a scheduled oscillator discontinuity. A test
finds a loop of 1 ns and accepts an edge that reverses at the instant the old one expires. Working
paths, excuses and timeouts are then unions and differences of interval sets (Boost.ICL).

The price: loop, traceability and timeout violations appear only at the end, not in live progress.

## Cost

`checker-benchmark`: one sample, one exchange and half a clock update, on one core of a shared and
loaded 32-core VM, nodes visited round-robin.

| Nodes | ns per sample |
|---|---|
| 1,000 | 67 |
| 30,000 | 77 |
| 300,000 | 157 |

`report.html` of the full `carrier-chaos` (`simulate`) is 336 kB, with 22 tree snapshots.

## The checker can fail

Each promise has a test in which a real node with one inserted defect trips it in `simulate`, and
the same scenario passes without the defect. A backward step of 4 ns trips `monotonic`, and a forward
step of 20 ns trips `slew`; samples alone would see neither. A servo that averages both directions
stays within 200 ns on a quiet link and reaches 276 µs under 0-2 ms one-way bursts, where the real
node stays within 200 ns.

## Wrong guesses

The sweep found these errors in the checker itself.

- **Traceability from a node's own history only.** 31 of the first 200 schedules failed. Part of
  them were nodes that moved to a parent whose chain had broken milliseconds earlier, which no packet
  can reveal. The 2 s now run from the joined chain's last healthy instant. About 5% of the schedules
  still failed for a few milliseconds, because a child published a new grandmaster before its
  parent's page showed it. Allowing any grandmaster for 2 s was tried and reverted: nodes now publish
  the issuer of their lease, and meet the strict reading. A node that was paused when its chain broke
  needed the same allowance (1 in 3,000).
- **Records of a removed page.** A record that was committed but not active at a power cycle was
  applied to the next boot: 6 false `slew` violations in 1,200 schedules. The first fix missed a
  restart within one sample period (1 in 3,000).
- **Monotonic after an excused step.** The undo of a +37 s phase step left 27 s of violations
  against reads that were themselves excused. An excused backward step now restarts the comparison.
  The first fix also forgot the reads from before the fault, which was too loose.
- **Re-lock required the published grandmaster.** A planned move between two healthy grandmasters
  then counts as an outage until the new name arrives. `carrier-chaos` charged 29,447 re-locks to a
  partition of ten relays. The metric now asks only for a lock on a healthy chain.

## What two stricter readings would fail

Both `simulate`, on `sweep --count 500 --seed 77` and on the 81 fault and regression scenarios.

| Reading | Sweep | Scenarios | Why it is not used |
|---|---|---|---|
| `traceability` without the allowance for a joined chain | 0 | 1 | No packet can yet have told the node of the break |
| `relock` fails as soon as an excuse ends, instead of restarting its timeout | 12 | 36 | It gives 10 s from the undo of a fault, where every other event gives 30 s. In all 12 schedules, the first reported timeout expired within the excuse |

## Second reading against the promises' text

A line-by-line comparison, by a model that had not written the checker, found five places where it
was looser than the text.

| Finding | Change | What the node then failed (`simulate`) |
|---|---|---|
| Any excuse restarted a timeout, so a 5 s fault allowed a 45 s re-lock | See below | Re-locks of 12 to 19 s after an undo, since shortened |
| A lock passed although the node published each grandmaster only while its chain ended elsewhere | Both must agree at one instant in every 2 s | The lease, as the independent check had just shown. After its fix, 0 of 1,200 schedules |
| A finite bound was not checked while free-running | Checked | Nothing |
| `max_parent_changes` left out relays | It covers every node; `max_radio_parent_changes` has the old value | |
| A `reference_loss` above the declared offset was not named as a broken limit | Named | |

### Which seconds count toward a re-lock

The text excuses "failures" for a time, and does not say when a missed timeout fails. The sweep is
`--count 2000 --seed 77` at 2b45526. The silent faults are 1,080 runs of the
[held-out scenarios](held-out-scenarios.md) on the node of ba62c51, with failures of any promise.

| Reading | Longest wait after an undo | Sweep | Silent faults |
|---|---|---|---|
| Every unexcused instant past the deadline fails | 10 s | | 50 |
| The deadline alone is the failure, and an excused one restarts the timeout | 10 to 40 s | 5 | 22 |
| The timeout is suspended while the excused fault is active, but not in the 10 s after it | 30 s | 1 | |
| Any excuse restarts the timeout (the previous rule) | 40 s | | 17 |

The second is the most literal, and was used first. It exposed slow re-locks, which the node then
fixed. What remained was arbitrary: an undo is a new jump, and a deadline may fall 10.01 s after it,
while detection, reacquisition through a burst and the slew take longer. The third reading is used.
It fails everything that the previous rule failed, and the generator is unchanged. It allows 40 s
only if the timeout expires within the 10 s after an undo. A checker with the second reading would
have reported 4 more of those 2,000 schedules, late by 0.5 to 6.1 s; the independent check keeps it.

### Readings that were kept

| Reading | The stricter one |
|---|---|
| The first lock after a power cycle falls under `availability` | 30 s also held in all 360 restart runs on the carrier's links. A first lock on chain-9's links can take longer |
| `availability` needs an uninterrupted path | Summing interrupted paths was not measured |

### Wrong figures in the report

- `max_frequency_error_ppb` compared the first second of a lock with the last one before a power
  cycle, and reported 120 to 230 ppb for a constant error. It was first blamed on the node.
- `report.html` showed a radio that never locked again as a completed re-lock of 139.9 s. Such a
  time now reads as a lower limit, with the number of unfinished re-locks.
