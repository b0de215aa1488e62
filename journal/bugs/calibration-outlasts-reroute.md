# A running link kept its calibration after a reroute

Found by an independent record check of the core: `record/declared_floor_keeps_calibration_after_reroute` and
`record/noticed_reroute_keeps_false_bound`. After a reroute with one shorter direction, a radio adopted the resulting time, and was
locked 7.9 µs off: for good without a window, and until after the next survey with one.

**Cause.** Only a change of the floor left a route. A link that had just contradicted its set restarted on the same calibration.

**Fix.** A break, an oscillator jump or a silence of one horizon suspends the calibration until one exchange is within 2 µs of the route's
round trip. After a clock step that is the next exchange; on a longer route it is never.

**Rejected.** Requiring such an exchange every 10 s would also cover a reroute behind a standing queue, but a loaded link can go longer
without one. That case, and a direction that shortens by less than the set's width, remain broken limits.

**Tests.** `AssistanceTest.RouteWithOneShorterDirectionEndsTheCalibration` and `CalibrationReturnsAfterAStepOrAPartition`.

**Cost.** After a partition, a calibrated link is wide until its first unqueued exchange.
