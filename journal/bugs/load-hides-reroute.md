# Heavy load hid a calibrated link's change to a longer route

Found by an independent test of the links: `verify-links/longer_route_is_missed_by_survey`. In a GNSS outage, a link changed by
−8,000 and +8,300 ns under load. The radio stayed locked 8 µs off, for a window or until its receiver returned.

**Cause.** A selected route stayed in force until a packet contradicted it, but a set that load has widened absorbs a reroute.

**Fix.** A wide set leaves the route unverified (`RouteEvidence`). The link then reports a copy of its set that takes no calibrated
constraints. A block that matches the route while the calibrated set is narrow ends that, and so does an agreeing source.
A route's range also no longer rises on one gap from before a load.

**Failed attempts.** Applying the calibration only to the packets of matching blocks, and then a fixed limit on the width. Both ended
the lock of links with steady jitter, such as a crystal at 1 Hz with 300 ns of it. So the limit follows the link's usual width.
Calibrating a longer route anew, beside a healthy receiver, more than doubled its bound. So an agreeing source keeps the calibration.

**Limit.** Of 300 simulated reroutes under load, 123 gave a false bound before, and 5 do now, by up to 2.1 µs. Their round trips
changed by only 150 ns.

**Tests.** `RouteRecognitionTest.BoundHoldsIfLoadHidesALongerRoute`, `BoundHoldsIfTheEndOfAStandingQueueHidesALongerRoute` and
`LongerRouteWithinTheSurveyMarginSuspendsTheCalibration`. Recovery: `LockReturnsAfterLoadOnTheSameRoute`, `ReferenceCalibratesTheRouteThatFollowsALoad`.

**Cost.** In an outage, a node holds over if a quiet link gains more than about 2 µs of round trip or the load of five switches at 80%
(four at 70% with a crystal). It stayed locked before. With a crystal and heavy jitter, the lock after a restart or a load takes up to 30 s longer.
At 1 Hz with jitter, a matching gap can take minutes (`KnownFailureLockReturnsLateAfterLoadAtOneHertz`).
