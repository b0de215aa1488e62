# A healthy receiver did not update a route that had warmed under load

Found by an independent test of [an earlier fix](routes-within-jitter-count-as-one.md): `verify-links/range_stays_stale_after_warming_under_load`.
A partition in a later outage ended the lock.

**Cause.** The load hid the drift, so the rise counted as a queue. Every measurement above the selected route's range was dropped.

**Fix.** If a rise of up to 500 ns has lasted a horizon, a measurement that agrees with the calibration is stored and selected as a route of its own.
The earlier route stays stored, and must be selectable again, in case the rise was a queue.

**Second fix.** A rise within the scatter of the gaps was not measured again. It now suffices that none of the last 256 exchanges matched (`WarmingWithinTheScatterIsCalibratedAgain`).

**Test.** `RouteRecognitionTest.ReferenceCalibratesAgainAfterWarmingUnderLoad`.

**Cost.** A small standing queue takes one of the four stored routes, and its end suspends the calibration until the gaps have settled.
