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

**Not done.** The checker's excuses are unchanged, neither generator draws a PHC reset under a stopped daemon, and the chain tests keep their later event times.

`test_synctreectl_shows_a_stored_calibration_as_keys_to_declare` stored a route of 100 ns to 1 s, and so relied on
[a bug](calibration-matches-shorter-route.md). It now matches its route through the timestamp errors, with the same assertions.
