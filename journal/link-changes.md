# Route changes and oscillator faults on one link

**Problem.** Both show as packets below the expected floor, or as a floor that has gone. A route
change must not move the time. A fault must be reported within the 10 s that descendants are excused.
Bursts hide either direction a third of the time.

Version 0.1 held a checkpoint from 2 to 4 s earlier, and adopted a new floor as soon as its shift
exceeded its margin. Sweeps then failed 15 of 20,000 schedules, most of them after route changes. Two
assumptions were wrong:

1. *That a 2 s old checkpoint precedes the change.* A floor that falls while a burst hides the other
   direction looks like drift for as long as the burst lasts.
2. *That an early floor is harmless.* One learned from a ramp or a brief route had a margin of tens of
   µs, and took a minute to replace. Holdover over the same time would have kept the lock.

**Choice.** The held interval is valid on any route, so it is the default. It comes from the last
checkpoint that both directions confirmed, and a new floor replaces it only when it is as good.
`docs/error-bound.md` has the decision table. All figures are `simulate`, on AMD EPYC virtual machines.

## Random links

A sweep finds one such failure in 20 core-minutes. `route_benchmark` runs one link with the sweep's
classes and route changes in 7 ms. It adds a crash or partition next to the change in a fifth of the
trials, far more often than the sweep. With `--count 100000 --seed 1000001`, seeds never traced:

| Trials | Version 0.1 | Now |
|---|---|---|
| Truth outside the interval | 107, by up to 108 µs | 5, by up to 3.0 µs |
| Bound over 4 µs at some time | 33,001 | 20,167 |
| No stable bound under 4 µs for 10 s | 6,001 | 1,305 |
| The same for 30 s | 467 | 37 |
| A false oscillator fault | 180 | 27 |

The failures traced on other seeds mostly have a restart within seconds of the change. Steps, on
seeds 1 to 10,000; a row with several changes was measured only as a whole:

| Step | Outside | Over 30 s | False faults |
|---|---|---|---|
| Version 0.1 | 12 | 53 | 10 |
| Confirmed checkpoint; adopt only a floor as good as holdover, from envelopes touched in one period; no suspicion once both floors moved the same way | 3 | 17 | 3 |
| Follow ramps, and diagnose rising floors too. From here on, restarts on links with a declared round trip are left out: only a node can handle them | 1 | 22 | 63 |
| No fault while both floors move the same way; no decision during a ramp | 0 | 10 | 8 |
| Keep tracking while only one floor rises | 1 | 7 | 4 |

Sweeps with 70% of the events turned into route changes (a local patch) failed 38 of 10,000 schedules
before. They now fail 3 of about 7,500 on new seeds, all `relock`. The unpatched sweep fails 3 of
40,000 (seeds 293 to 297): one each of `accuracy`, `traceability` and `relock`. Each of those three
holds both a silent fault and a route change.

## The catalogue

`estimation_benchmark --count 1000 --seed 10001`. Each event is undone later. These figures predate
the last changes to floor verification and early decisions.

| Event | Truth outside, version 0.1 | Now | Other results now |
|---|---|---|---|
| 20 µs step, no bursts, 32 Hz | 0 | 0 | Counted after 0.5 s |
| 20 µs step, access link | 0 | 0 | 4.8 s |
| The same at 2 Hz | 17 | 18 | 23 s |
| 8 µs step, 10 µs exponential jitter | 5 | 5 | 6.8 s |
| 500 ppb step | 0 | 0 | 5.7 s |
| 300 ppb step, 10 µs exponential jitter | 85 | 29, by up to 3.2 µs | 17 s |
| 30 ppb step of a TCXO | 127 | 135, by up to 161 ns | 14 s; was 32 s on 200 other seeds |
| 20 µs one-way route change, longer or shorter | 0 | 0 | Worst error 87 and 109 ns |
| 200 µs standing queue | 0 | 0 | 133 ns |
| 50 µs longer or 30 µs shorter in both directions | 0 | 0 | 54 ns |
| 20 µs ramp in 30 s, one way or both | 0 | 0 | 164 and 154 ns; were 158 and 2,045 ns |
| 30 ns/s ramp in both directions | 42 | 3, by up to 4.2 µs | |
| 15 ns/s one-way ramp | 105 | **230**, by up to 2.1 µs | |

The last row got worse. That ramp breaks `max_asymmetry_ns`, and is as slow as the oscillator's drift.
Removing the special cases for gradual changes raised it from 46 to 61 in 200 trials; following no
ramp under 15 ns/s brought it back to 45.

## A route above the declared round trip

Floors F + s in both directions give the same packets as floors F, a one-way queue of 2s and a clock
that is off by s. `min_round_trip_ns` promises a bound under any queue, so a link alone must publish
at least s. A restarted node's held clock now settles the question. A node without one cannot lock,
so the sweep redraws schedules that need a first lock on such a route (one in 20,000 failed that way).

The first version kept a floor verified after its phase was discarded, and compared the held clock with
the offer's width, which is also large on a young link. Constant bursts then gave errors of up to 1 ms.
A verification now ends with the phase, and the held clock must rule out the excess of the round trip.

## What failed

- **Taking the phase shift from a free-rate fit at the present time.** A fit through a burst
  extrapolates badly, and route changes became faults with errors of 100 µs. The shift is now measured
  where each envelope has its samples.
- **Rolling the polygon back at each suspicion.** That discarded the evidence of small frequency
  faults. The polygon now keeps every sample, and only the result comes from the checkpoint.
- **Adopting a longer route from any sharp window.** One direction's envelope rested on packets from
  before the change, so a symmetric change looked one-way and moved the time by 10 µs for good. The
  envelopes must now overlap in time. A strict form of that rule stalled diagnoses for 40 s.
- **Learning a floor during a frequency ramp.** Curved phase shortens the round trip of a linear fit,
  and bounds stayed at 5 to 300 µs after the ramp had ended. Such fits now count as faults, and a
  return to the first floor restores the declared asymmetry.
- **Suspecting a fault from an extrapolated envelope without its margin.** Healthy chain-9 links had
  bounds over 5 µs for up to 13 s.
- **Trusting the kept floor after a phase reset.** A burst hid a route that had become shorter.
- **Diagnosing every raised floor.** That froze the filter during a one-way ramp, and 50 of 200 trials
  ended 10 µs off. Steep jitter also started 33 false diagnoses in 50 trials.
- **A checkpoint that waits for confirmation without limit.** It reached an age of 95 s on links with
  10 µs of jitter. It now counts as confirmed after 20 s.
- **Excusing every contradiction that a replay from the confirmed checkpoint removes.** False faults
  fell to 2 in 100,000, but a 30 ppb step took 70 s to count.
- **The tighter fault test on every link.** It gave 3 false faults in 2,000 healthy chain-9 links. It
  now applies only to sharp floors.
- **Keeping the held interval under a wide margin, while still reporting that margin.** A chain
  subtracts part of its links' margins, and 3 of 20,000 schedules published bounds of 8 to 17 ns. The
  first fix compared a width that excludes the margin, and changed nothing.
- **Taking any sample 2.5 s out of order for a step of the oscillator.** Slow standbys deliver such
  samples.

## Open

- Bursts of a constant delay in both directions are a route change every few seconds, and a queue that
  moves between the directions can be counted as a fault. With a declared round trip that costs the
  lock for up to 90 s; without one it can exceed the bound.
- A link under 16 s old has no confirmed checkpoint that is narrow enough to use. A floor that falls
  then can exceed the bound for a few seconds, as in `scenarios/regressions/sweep-1573-6378.toml`
  before the [later changes](slow-and-young-links.md).
- A cheap crystal on a link with 4 µs of jitter needs up to 40 s to lock after a ramp and its undo:
  holdover and one window's margin both exceed the budget.
