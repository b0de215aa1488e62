# Faults and route changes on slow and young links

**Problem.** Most sweep failures of 0.2.0 came from one link's decision between a route change, a
queue and an oscillator fault. [`route_benchmark`](link-changes.md) missed them, because it drew only
mature links at 16 or 32 Hz and no faults. The failing links were standbys at 1 to 3 Hz, or under a
minute old. The benchmark now has `--faults`, `--standby` and `--first-event-s`.

All figures are `simulate`, on AMD EPYC virtual machines.

## Result

Trials of `route_benchmark --seed 2000001`, as 0.2.0 / now. These seeds also checked the last three
changes below.

| Options | Trials | Bound exceeded | No lock for 30 s | Wrong diagnosis |
|---|---|---|---|---|
| None | 50,000 | 3 / 3 | 22 / 7 | 8 / 6 |
| `--first-event-s 45` | 30,000 | **1 / 7** | 78 / 13 | 5 / 2 |
| `--faults` | 10,000 | 0 / 0 | | 0 / 0 |
| `--faults --standby --first-event-s 70` | 30,000 | 230 / 72 | | 148 / 45 |

The second row got worse. A floor that falls in a link's first seconds was never covered, and wider
margins had hidden that. All seven exceed the bound by under 1 µs. The first row had 1 before floors
were learned again after each restart. In the last row, 365 trials leave a start or an end of the fault
uncounted (516 before). In the ones that we traced, most faults were undone before the link decided.

Of the next table, only the regressions were repeated after that change to restarts.

| Scenario | 0.2.0 | Now, with other changes |
|---|---|---|
| Regressions 1673-4383, 4022-17567, 265-360, 202-10474: failures on 32 other seeds | 13, 9, 5, 2 | 0 |
| Regression 2001-1698 | 24 or more | 0 |
| `constant-bursts-in-both-directions`, 96 seeds, all `relock` | 10 | 5 |
| chain-9 with one silent step, 600 runs: `bound`, `accuracy`, `relock` | 4, 1, 206 | 2, 0, 118 |
| chain-9, means of 200 seeds: worst error, bound p99, first lock | 290 ns, 3,049 ns, 651 s | 290 ns, 3,017 ns, 604 s |
| carrier at `radio_scale=0.02`, means of 8 seeds | 227 ns, 1,100 ns, 47 s | 223 ns, 1,091 ns, 42 s |

## Changes

Each gain is that of the change alone, on the code of that time.

| Cause | Change | Gain |
|---|---|---|
| One sample for each 0.33 s left 12 of 64 between two bursts, and the margin needs the lowest 32 | A young or diagnosing link keeps every sample. A full history drops the one that is highest above its neighbours | Of 12,000 young links, first lock after 10 s: 356 to 158; no re-lock for 20 s: 85 to 36 |
| A link under 12 s old could not verify a longer route, although its interval was a proof | Any held interval verifies it | The same re-lock count: 36 to 24 |
| Samples of a brief shorter route stayed in the polygon | They are left out once they have ended | False faults in 30,000: 3 to 0 |
| Confirmations within 3σ were rare, so checkpoints were 20 to 40 s old and absorbed a ramp | A sample within 250 ns more confirms a checkpoint | 265-360: 6 of 32 seeds to 0 |
| A slow link fell back to its first checkpoint, which allows any rate | Any old checkpoint is narrowed to the last reported interval | Standby faults over the bound: 344 to 112 of 20,000 |
| The coarser direction's margin hid outliers in the sharper one | Each direction has its own limit | The same: 135 to 112 |
| A fault pulled a wide floor below `min_round_trip_ns` | That starts a diagnosis | The same, in a first form: 124 to 112 |
| A diagnosed shift was not counted unless the filter was 24 s old and sharp | It counts if it leaves the central half of the held interval | The same: 46 to 31 of 12,000 |
| Sharper fits adopted routes during slow ramps | The margin must be under the window's share of the shift | 30 ns/s in both directions: 25 of 200 outside to 3 |
| The same | A ramp needs to fit only twice as well as a step, or as well if it is symmetric | 3 of 300 to 0; 15 ns/s one way: 92 to 41 (63 in 0.2.0) |
| With 10 µs of jitter, 4 s of samples cannot show a floor that rose by 10 µs | A suspicion also uses two thirds of the time since the last confirmation | chain-9 silent steps: `bound` 6 to 2, `accuracy` 3 to 0. Cost: mean re-lock on `load/saturated` 1.3 to 3.0 s |

Smaller fixes, each from one trace: acquisition fitted a line across a gap of 260 s; the first outlier
after a gap was dropped while the stale interval was published; a fit of two directions that bursts hid
in turn became a fault; and a longer route could replace a floor that had no pooled window.

## What failed

| Option | Result |
|---|---|
| A young link's interval always includes its confirmed checkpoint | Bound exceeded in 0 of 30,000 instead of 5, but 922 first locks after 30 s instead of 3 |
| The same, only after a route change | 3 of 30,000, but 30 re-locks after 30 s instead of 4 |
| Count every diagnosed shift on a settled link | No fewer exceeded bounds than the chosen rule, and 13 false faults in 32,000 |
| Rebuild the polygon after every diagnosed shift | A 10 ppb/s ramp passed in small uncounted steps. The random links hid this; the catalogue showed it |
| A fault whenever the fitted rate leaves the held rate interval | 113 to 112 of 20,000 |
| Take low samples for ended when none has come for a while | A burst hid them, and a chain-9 relay locked 4 µs off. The other direction must now refute the shift |

## Open

- A step of 2 to 5 µs on a chain-9 link stays hidden while a burst covers the lowered direction.
- `fault/ramp` exceeds the interval in 1 of 300 trials (0 in 0.2.0), by 41 µs: the fit that follows
  the undo includes samples from before it.
- With constant bursts in both directions, a link that discards its phase inside a burst cannot lock
  until both directions are idle.

## A diagnosis that never ended

Two of about 50,000 schedules (`sweep-4062-8314`, `sweep-5001-6390`) had a radio whose lock flapped
twice a second, or never began. 0.2.0 passes both. The link's first floor came from a burst and was 70 µs
too high. Lower samples started a diagnosis, its verdict was minor, and the filter was put back on that
floor. The next diagnosis began before the periodic check that learns floors. The minor verdict now
previews its own window first. The first guess, a latched suspicion, was wrong; a trace of the verdicts
showed the cycle. None of about 30,000 links of carrier reached this branch (`simulate`).
