# A calibration was stored under the round trip of another route

Found by an independent record check: `record/calibration_is_stored_under_other_route`. After 2 s on a shorter route, the link
calibrated the longer one. On the shorter route in a later outage, the radio locked 23 µs off with a bound of 3.5 µs.

**Cause.** A route was named by the lowest round trip since the last change of the floor, whenever that had occurred.

**Fix.** Each horizon's measurement has its own gaps. It narrows the selected route only if they match. Otherwise it is a new route, stored once
the next horizon agrees and a later exchange matches it. That also replaces the rule that left a route after 64 suspended exchanges.

**Test.** `RouteRecognitionTest.FlapDoesNotStoreACalibrationUnderTheShorterRoute`. **Cost.** A first calibration waits for one more matching gap.
