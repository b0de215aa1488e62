# The bound lagged behind a ramp that the node had detected (fixed in part)

**Found by.** A review of the checker's excuses (checker-excuses.md), in eight shipped scenarios.

**How it showed.** A node whose own frequency ramped beyond its drift limit had a false bound 12 to 200 s after its packets showed the ramp.
It was in holdover and covered its suspects, but missed true time by 2 ns to 39 µs before many breaks of its link.

**Cause.** Each restarted set assumed the refuted drift limit again. So it lagged behind the ramp until it emptied, and a one-way queue prolonged that.

**Fix.** Rule 11 of docs/error-bound.md, in `RampTracker`. It only widens the published set: no suspicion, refusal or adoption depends on it,
except through a client that receives the wider set.

**Test.** `CoverOfASuspectHoldsWhileAQueueHidesARamp` and `CoverOfARampOutlastsAnAdoptionAndEndsAfterTheRamp` in tests/bound/source_bank_test.cpp
fail without it, and `UndoneFrequencyStepIsNoRamp` limits it. `own-ramp-ends-during-pause`, `sweep-1-161`, `sweep-2-6`, `sweep-3-26`, `sweep-3-1261` and `sweep-3-2221`
are regressions again. `restart-below-endless-ramp` and `retractions-in-a-ring` lost their ceiling for `bound`.

The change alone, with `sweep --no-operations --broken-limits`. It was developed on the first seed. No schedule gained a violation of any promise.

| Schedules that violate, before and after | `--seed 88201 --count 2000` | `--seed 731906 --count 1000` |
|---|---|---|
| `bound` | 212, 199 | 101, 97 |
| Detectable `bound` | 87, 74 | 36, 32 |
| `accuracy` | 66, 65 | 30, 30 |
| `relock` | 163, 162 | 81, 81 |

The 189 and 64 of late-detection-of-silent-faults.md were measured before the ramp's excuse was narrowed.

**Cost.** The frequency bound is wider during a ramp and for up to 120 s after it. In `excess-drift`, `transmit_ratio` falls from 0.92 to about 0.74, and `locked_ratio` stays.
Its false frequency bounds fall from 231 to 208, but rose on one of three seeds.

## Failed attempts

| Attempt | Result |
|---|---|
| A cover for suspects only | An adoption during a slow ramp ended it. `excess-drift` had 348 false frequency bounds |
| Only the drift between two emptied sets | The set after the first break stayed false (indices 980 and 1785 of seed 88201) |
| Wider rates after a single change too | The page then took the undo of a step during a pause for a jump, and not for a reset. The refusals stayed, and a relay did not lock again (492) |
| A gain of 4 | It fixed none of seven remaining schedules |

## What remains

Indices are of seed 88201, and the classes are model-labelled. The expected failure is `excess-drift`.

| Class | Indices |
|---|---|
| The node's set has not emptied yet, although the oracle's program is infeasible | 96, 121, 1246, 1745, 1820 |
| The source is cleared or adopted after one break, which looks like a step | 3, 864, 1025 |
| A parent's oscillator ramps. Its time has a constant rate, so the client's sets show no drift | 288 |
| A grandmaster in holdover has so wide a link that it does not break | 675 |
| The measured change of rate is too small; not traced further | 1006 |

`small-own-ramp-ends-during-pause` stays a known failure: a paused node cannot see the undo of its ramp.
The third attempt also shows that a refusal can outlast the undo of the node's own step, if the page takes that for a jump. After a ramp, the wider rates make that likelier.
