# A calibration outlasted a route that was longer within the survey's margin

Found by an independent test of the links: `verify-links/longer_route_is_missed_by_survey`. In a GNSS outage, a link changed by
−8,000 and +8,600 ns as heavy load ended. The radio stayed locked 7.8 µs off, with a bound of 741 ns.

**Cause.** The load had widened the set, so the reroute contradicted nothing. The survey did not resolve the rise. The calibration did,
but took it for a queue of unlimited duration.

**Fix.** No queue stands for `floor_window_s`. The link suspends its calibration once its gaps have exceeded the route's range for that
long, by more than their scatter. Load alone raises the scatter too, so it keeps the calibration.

**Failed attempt.** Counting the suspension as a refutation made rule 9 cover a step. `AssistanceTest.EarlierRouteReturnsDuringTheOutage`
then had a bound of 1,218 ns. It now counts as a change of the floor, like a longer route that the survey finds.

**Remainder.** The bound was false until the suspension, which is [another bug](load-hides-reroute.md).

**Test.** `RouteRecognitionTest.LongerRouteWithinTheSurveyMarginSuspendsTheCalibration`.

**Cost.** In an outage, any such rise ends the lock of a surveyed link, also that of a fibre that warmed under heavy load.
