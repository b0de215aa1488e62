# A running link kept its calibration after a reroute

Found by an independent record check of the core: `record/declared_floor_keeps_calibration_after_reroute` and
`record/noticed_reroute_keeps_false_bound`. After a reroute with one shorter direction, a radio adopted the resulting time, and was
locked 7.9 µs off: for good without a window, and until after the next survey with one.

**Cause.** Only a change of the floor left a route. A link that had just contradicted its set restarted on the same calibration.

**Fix.** A break, an oscillator jump or a silence of one horizon suspends the calibration until one exchange has a round trip that
one in 16 had on that route. After a clock step that takes about a second; on a longer route it never happens.

**First attempt.** It resumed within a fixed 2 µs. An independent test of the fix locked 6.7 µs off on a route 1.5 µs longer
(`verify-links/contradicted_calibration_resumes_within_2_us`), so the tolerance is now the route's own jitter. It also found that a suspended
link without a window never calibrated again (`verify-links/suspended_link_is_never_calibrated_again`). Such a link now leaves its route after
64 exchanges, if another source can calibrate it.

**Rejected.** Requiring such an exchange every 10 s would also cover a reroute behind a standing queue, but a loaded link can go longer
without one. That case, and a direction that shortens by less than the set's width, remain broken limits.

**Tests.** `AssistanceTest.RouteWithOneShorterDirectionEndsTheCalibration` and `CalibrationReturnsAfterAStepOrAPartition`;
`RouteTest.SuspendedRouteResumesOnlyWithinItsOwnJitter`; `CalibrationTest.LinkWithoutAWindowCalibratesALongerRouteAfterASilence`.

**Cost.** After a partition, a calibrated link is wide until its first unqueued exchange.
