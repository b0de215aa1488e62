# The end of a gradual queue ended a calibration

Found by an independent test of [an earlier fix](routes-within-jitter-count-as-one.md): `verify-links/ended_ramp_queue_loses_calibration`.
A queue grew to 400 ns in 100 s and ended. The radio had no lock until its receiver returned.

**Cause.** The route's range followed the queue, so the original round trip counted as a shorter route.

**Fix.** The link keeps the range from before a rise that is faster than thermal drift (500 ns in 600 s), and restores it when the gaps
return to it. A round trip between the two ranges is still another route.

**Limit.** A queue whose mean growth until its end is slower than that looks like warming and then a reroute. A restart loses the earlier range.

**Tests.** `RouteRecognitionTest.CalibrationResumesAfterAGradualQueueEnds`, `RouteTest.OnlyTheOriginalRoundTripMatchesAfterAGradualQueue`.

**Cost.** The calibration is still suspended until the gaps have settled.
