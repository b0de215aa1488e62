# Starting without GNSS

## Problem

Rubidium grandmasters hold 714 ns at the radios through an outage of 1,000 s, but only a lock started a clock,
and a grandmaster in holdover gave none. `simulate` of 16 relays and 4 radios, seed 7701:

| Event in the outage | 0.7.0: `transmit_ratio` | Now | By which change |
|---|---|---|---|
| The radios are power-cycled | 0.19 | 0.992 | The start in holdover alone |
| The four top relays restart | 0.34 | 1.000 | `healthy_holdover_ns = 1000` alone |

## A radio starts in holdover

| Question | Choice | Rejected |
|---|---|---|
| Which parents | Those that announce class 7, 135, 160 or 165, so an isolated relay counts too | Any parent without a lease: a locked parent's first replies have none, so every cold start would begin in holdover |
| The checks | The code of a first lock: frequency, a confirmed link, the hysteresis, and a second `FirstLockGate` | One gate for both: a parent in holdover would count toward the majority of a lock |
| A path with a lease is still being checked | The radio waits for it | Starting at once: its step would go to the worse source |
| Relays | Never | They could serve only after a lock, and would have spent their step |

A guess that was wrong: I expected two parents in holdover to outvote a third. The bank dismisses a suspect's cover only for sources
with a lease, so the bound covers all three, and the radio stays free-running. That is safe, and it is what a running radio does.

## A healthy holdover

The grandmaster serves its holdover set as before, and also issues leases. So the proof is unchanged, and only the state differs.
It tests its bound one lease ahead, so that no client is locked beyond the limit. It does not record such time as time on its
reference, because a revoked oscillator limit must cover the whole holdover.

| Question | Choice | Rejected |
|---|---|---|
| The page's flag | Eight spare bytes, with two valid values | A bit under the checksum: the library of 0.7.0 would call the page damaged. `unlock_reason`: a dispute overwrites it while the clock is locked |
| A grandmaster on its reference | The last member of the service level, so the change is immediate, as it was from a holdover | The rank alone: 20 s of hold-down, and only to a bound that is no wider |
| The key without `holdover_budget_ns` | It sets that too | An error: both declare the same thing about the oscillator |
| The checker's healthy time | From the declared limits, for `traceability`. A working path also needs the grandmaster's own lock | The declared limits for both: a restart adds 30 ns, which is 7 minutes at 0.07 ppb |

**What failed.** The first version locked again after a reset of the PHC, on the set from before it: up to 37 s off, in 7 of 1,000
schedules of seed 66002, and in none of the 500 that I had swept first. In 0.7.0 that stale set was harmless, because a holdover gave no lock.
A healthy holdover now only continues the lock of its epoch (`ResetOfTheOscillatorEndsAHealthyHoldover`).

A relay with a local reference has no healthy holdover yet. It would have to stay a root without pulses, and yield to a parent.

## Independent test

| Tried | Result |
|---|---|
| A pause of the grandmaster, of 60 or 150 ms, in a healthy holdover | **Broke.** The grandmaster and its relay left `locked` for 35 to 71 ms, and after the longer pause the radio too. The set has the steering rate until the pause's reports are read, and the test extrapolated that rate over a lease. It now extrapolates at the holdover rate |
| Jumps, resets with a restart or a refused pulse, a refuted time, edits and reloads | Held |
| 900 random schedules of those faults on `demo.toml`, `simulate` | No unsafe one. Two miss `relock`, under a declared error above the budget |
| 0.7.0 relays and radios, its library, and ptp4l, live | As docs/gnss.md says |
| A start below a relay that is 20 µs or 50 ms off, with and without a restart | As a first lock: a contradiction blocks it, and two later sources overturn it |
| A start in holdover with `steer_phc` on igb, `run` | Held, with a worst error of 68 ns |

The checker counted the loss of the reference at a reset of the PHC as a healthy holdover. It no longer does, if the daemon runs at the reset.
It is still wider than the definition, because it derives the bound from the declared limits: it misses what pauses, restarts and
widened limits add. `HealthyHoldoverKeepsTheTreeLockedUntilItsLimit` tests the published bound. The oracle takes `healthy_holdover_ns`
itself as the grandmaster's error, so with a large value it can call an avoidable late lock unavoidable.
