# `max_asymmetry_ns` was cut to half of the round trip around a `delay_asymmetry_ns`

Found by an independent test of the operator's tools: `operator/wide_asymmetry_limit_is_clamped`. With true limits and no fault,
a radio was locked and proven at three times its bound. The lab never declares `delay_asymmetry_ns`, so no sweep could show it.

**Cause.** The timestamps are corrected by `delay_asymmetry_ns`, so a corrected delay can be negative. The link, and a calibration, took 0 as its lower limit.

**Fix.** The limit is minus the correction in the direction that it shortens. The other direction keeps 0, not the tighter value,
so that the key may also stand for a timestamp latency.

**Test.** `DeclaredAsymmetryTest.LimitAboveHalfOfTheRoundTripCoversANegativeCorrectedDelay`.

**Cost.** A link with `delay_asymmetry_ns` and no floor has a bound that is wider by that value.
