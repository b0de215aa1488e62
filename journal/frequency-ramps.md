# Frequency ramps beyond the declared drift

All figures are `simulate`.

## Problem

0.3.0 failed 17 of 340,000 sweep schedules (seeds 8006 to 8039). Nine had one cause: a relay whose
frequency ramps without end, at 20 to 155 ppb/s against a declared 0.06 to 0.5.

- Each of its links broke every 2 to 40 s and was reacquired. Before each break the interval was
  wrong, so a radio with a bound of 3.5 µs locked 5 to 6 µs off (3 schedules).
- The relay retracted its offers all the time. A child that restarted never saw 10 s without a
  retraction, and never locked (6 schedules).

The same holds for a real oscillator whose drift is declared too low.

## Options

| Option | Result |
|---|---|
| A child refuses a parent that keeps retracting | No change on 96 seeds |
| The relay stops serving | Not built. It turns the wrong answers into more `availability` failures |
| Subtract the measured parabola from the samples | Not built. It needs the drift to 0.1 ppb/s, which only a simulated ramp keeps |
| Each link measures the ramp and widens its drift limit to twice that | Chosen |

`DriftMonitor` keeps one phase for each 2 s, while a link is young or has had a fault in the last
minute. Detection counts as an oscillator fault, so a ramping grandmaster is still refused. The
node's own map takes the excess too, because a link cannot tell which end ramps. That map is what a
relay announces, so radios on poor links, which would need minutes, get the limit from their relay.
A changed drift limit used to discard the child's estimator; it now keeps everything.

Below a relay that ramps at 90 ppb/s, the child stays locked with errors under 150 ns and a bound of
1.5 to 2.9 µs.

## Steps

| Version | Result |
|---|---|
| Rates from the fit that follows each fault | Fixed `restart-below-endless-ramp` (24 of 24 seeds to 0). No effect on other links: a fit of 0.5 to 3 s gives the rate to 500 to 50,000 ppb |
| Second differences of phases, two in agreement | `lock-below-endless-ramp` 3 of 24 to 0. But a frequency step within a minute of another fault counted as a ramp, and delayed re-lock past 30 s |
| Three in agreement | Those failures ended (`frequency-step-after-ramp`) |
| Young links measure too | A restarted relay found its ramp after 17 s, not 53 s. A young floor takes the curve for its own margin, so no fault is counted |
| Phases from a burst are left out | They filled the buffer, and the limit stayed wide for 35 s after the ramp (`ramp-end-in-bursts`) |
| A quarter of the fit's tolerance, and the excess from the clock page after a restart | Two schedules with a restart or an outage: 7 of 48 seeds to 0. Measured together |
| A widened link classifies changes as after a fault | A ramp of 880 ppb/s was taken for a route change, which left a bound of 12 µs: 2 of 10 seeds to 0 |

Wrong guesses:

- Ending the ramp at any further fault. A restarted relay then lost its inherited limit at once.
  Never ending it there was wrong too: bursts can hide the jump from the phases (`own-ramp-end-in-bursts`).
- Phases from before the ramp stayed in the buffer and ended each new ramp within 2 s. The sweep hid
  this, because the ramp was found again later. A unit test of continuous lock showed it.
- One relay never became stable although its links were. Two relays of a ring repeated each other's
  retractions for ever. A former parent now retracts the held clock once.

## What remains

The interval is wrong until the ramp is found: 10 to 15 s on fibre, and a minute on a lossy link
or when a route change or a restart falls into that time. A descendant whose bound is near the budget
can then be locked just over 5 µs off.
