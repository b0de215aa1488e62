# A calibration of 0.6.0 verified a longer route, and not its own

Found by an independent test of [route verification](route-range-follows-scatter.md): `v-core/release_calibration_is_not_recognized`.
Radios were upgraded in a GNSS outage. On a route that was 250 to 900 ns longer, with one direction 8 µs shorter, 6 of 12 locked 8 µs off.
On the unchanged route, 7 of 8 did not lock.

**Cause.** `Calibration` took the `lowest_round_trip_ns` of 0.6.0 as `tracked_gap_ns`. Without a survey that is the gap of one exchange,
which includes queueing and `max_offset_ppb` times the exchange's duration. It was 130 to 1,340 ns above the floor.

**Fix.** That fallback is deleted, as the tester proposed. The route loads without a tracked gap, so only another source verifies it. It then gets one.
Every other assignment of `tracked_gap_ns` comes from a gap that recurred.

**Tests.** `CalibrationTest.LegacyLowestGapDoesNotVerifyALongerRoute` fails without the fix.
`LegacyCalibrationAppliesAgainAfterAReferenceHasVerifiedIt` covers the recovery, also across a restart.

**Cost.** No node that is upgraded in an outage locks before its second source returns, even on a quiet link of 200 µs, where the fallback worked.
The changelog has the upgrade step.
