# Drift that load or a partition hides ends a calibration (a limit)

Found by an independent test of [an earlier fix](routes-within-jitter-count-as-one.md), which caused it: `verify-links/cooling_under_load_loses_calibration`.
In a GNSS outage, a fibre cooled by 80 ns each way under load. The radio held over, with a true bound.

**Cause.** The range allows for no drift while no packet is near the floor, so the lower round trip counts as another route.

**Rejected, by reasoning.** Widening the range with the unobserved time. It would also accept a reroute by −8,080 and +7,920 ns, which has the same
round trip, and whose phase step [the load hides](survey-misses-slightly-longer-route.md). That trades holdover for wrong time.

**Two worlds.** In one, both directions shorten by 80 ns and the oscillator drifts by 8 µs under the load, within its limits. In the other, the
oscillator does not drift and the route changes as above. The timestamps are equal, and the true times are 8 µs apart.
The end of a queue of q that the calibration included, or that grew as slowly as a fibre warms, likewise gives the timestamps of a route that is
shorter by q. A calibration that covered both would have to allow for the width of the link's set at that time, at every such fall.

**Tests.** `RouteRecognitionTest.KnownFailureCoolingUnderLoadSuspendsTheCalibration` and `KnownFailureEndOfASlowlyGrowingQueueSuspendsTheCalibration`;
`RouteTest.KnownFailureEndOfAStandingQueueLeavesTheRoute`.
