# A calibration matched every route between `min_round_trip_ns` and its own

Found by an independent record check of the core (`record/calibration_matches_shorter_route`) and an independent test of the
operator's tools (`operator/state_file_of_another_node`, `operator/restart_keeps_calibration_of_old_change_limit`). A radio locked
9.4 µs off with a bound of 2.9 µs. Another node's file and a raised `max_asymmetry_change_ns` are
[changed premises](restart-restores-discarded-measurements.md).

**Cause.** Without a survey, a route's range starts at the declared floor, so it contains every shorter route.

**Fix.** A route whose lowest round trip is more than 2 µs above the measured one is not selected, and is left with a withdrawal.
After a power cycle without a survey, it must also be within 2 µs of the declared floor, because a queue imitates a longer route.

**Limit.** Routes within that 2 µs counted as one, which was [another bug](routes-within-jitter-count-as-one.md).

**Test.** `RouteTest.ShorterRouteAboveTheDeclaredFloorIsAnotherRoute`.

**Cost.** A link without a window whose `min_round_trip_ns` is over 2 µs too low must be calibrated again after a power cycle.
A link that was calibrated under a standing queue of over 2 µs loses its calibration when the queue ends, because a shorter route gives the same
round trips (`verify-links/ended_queue_discards_calibration`).
