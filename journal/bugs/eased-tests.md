# Tests that had been eased after a failure

Found by an independent review of the tests' history. Each had been changed to pass, or deleted.

| Test | Now |
|---|---|
| Chain re-lock after a restart or a step | Runs on surveyed links again. One of 12 cases is an expected failure: 60 s after relay-7 loses its disk |
| Chain with kernel timestamps | The surveyed form is back, as an expected failure: locked for 9 to 32% of the time |
| A step that bursts hide | Any false bound beyond the checker's excuse fails, except on seed 20017. The limits of 25 and 46 s are now only its ceiling |
| Bound after excess drift | 30 s again; it passes |
| Known failures | Each file has a ceiling for every promise |
| The short sweep | Has a ceiling of one schedule with a late lock |
| `lock_required = false` | Removed from two fault scenarios and both slot regressions |
| Ten deleted scenarios | Restored as commissioned: five pass, and five are known failures |

No change was aimed at excess drift, `suspected-links-outvote`, `sweep-1-161` or `sweep-2-6`. Their results changed when the request timing and the
reference's rules did, before any change to the source bank. So they may pass only on these seeds.

[The checker's excuses](checker-excuses.md) and [both generators](sweep-omits-operations.md) followed later. **Not done:** the chain tests keep
their later event times, because the surveys of nine hops take until 1,243 s.

`test_synctreectl_shows_a_stored_calibration_as_keys_to_declare` stored a route of 100 ns to 1 s, and so relied on
[a bug](calibration-matches-shorter-route.md). It now matches its route through the timestamp errors, with the same assertions.

## A review of later changes

The reviewer wrote none of these changes, and measured each with `simulate` or the unit test.

| Change | Measured | Verdict |
|---|---|---|
| Six scenarios moved to known-failures/, and lost the assertion of an empty `broken_limits` | All six are empty | Restored, for every known failure but the named ones |
| `excess-drift`: `relock` 8 to 11, when its false bounds fell | 8 | Restored. Also lowered: `small-own-ramp-ends-during-pause` from 5 to 4, and `surveys-behind-loaded-switches` from 5 to 2 |
| `suspected-links-outvote`: `relock` 6 to 8 | 8 on its seed; 7, 4, 2 and 8 on seeds 1 to 4 | Cannot be restored. It is a raised ceiling, not a wrong test. Kept, because it was 8 at first, and [the fix that redrew it](late-locks.md) lowered the total of 12 seeds |
| `longer-route-during-outage`: 2 to 40 rerouted radios | With 2, both miss, but the oracle excuses both. With 40, one miss is avoidable | Accepted: more radios under the same ceiling are stricter, and the old form no longer shows the bug |
| relay-7 without its state file: 60 to 74 s | 59.7 s on 0.6.0, and 74.0 s now. The radio's lock returns at the same instant, but a bound of 5,005 ns now splits an earlier lock. On seeds 2 to 9, the two differ by at most 0.6 s | Cannot be restored. Accepted as the cost of a safety fix, which widens that bound by about 10 ns. The ceiling is tight |
| `ChainLimitsTest`: a slack of 11 ns, not 10, for the standard exchange, and 14 for a drifting grandmaster | 10.4 and 13.2 ns. The other cases keep 10, with 9.9 | Cannot be restored. The old limit was wrong: it left no room for [a drift between pulses](drift-between-pulses.md). Both are within 1 ns of the result. It now limits [the mean of 16 seeds](../first-lock-accuracy.md) |
| `SetIsNarrowIfOneDirectionIsRarelyUnqueued`: 140 to 1,100 s | 270 unqueued packets take 1,080 s | The old test required [a bug](survey-takes-queue-for-floor.md). Now 1,090 s, and it asserts a true floor at 140 s again |
| `LongerRouteNeedsMoreUnqueuedPacketsThanAFirstSurvey`: 200 to 1,000 s | It passes from 910 s | The same. Now 910 s |

Six known issues had no expected failure: a parent of 0.6.0, the bound of 256 s, a standby that is wrong from its first answer, a third party's recorded request,
a late lock after a restart in chain-9, and gpsd at a leap second. Each has one now. `KnownFailureLoadedSurveyedHopHasNoLockInAnOutage` had no ceiling, and has 4 of 6 seeds.
