# An upgrade in a GNSS outage lost a calibration

Found by an independent record check: `record/upgrade_loses_calibration`, on a link whose `min_round_trip_ns` was 3 µs too low.

**Cause.** A file of 0.6.0 does not mark its current route, so the restart was treated as a power cycle.

**Fix.** Its first route, the one used last, is the current one.

**Test.** `StateFile.FirstRouteOfAnEarlierReleaseIsTheCurrentOne`. **Cost.** None.
