# Calibrated routes within the link's jitter counted as one

Found by an independent test of [an earlier fix](calibration-outlasts-reroute.md): `verify-followups/loaded_route_resumes_calibration`.
Behind four switches at 70% load, a radio resumed its calibration on a route that was 1.5 µs longer, and locked 6.7 µs off.
A route that was shorter by less than the slack of `min_round_trip_ns` did the same. After a power cycle the rule was strict instead,
and the calibration waited minutes for its lowest round trip.

**Cause.** A link without a survey identified its route by single exchanges, which rarely meet no queue in both directions.

**Fix.** Every calibrated link measures the gaps of blocks, as a survey does (`GapHistory`). A route is a range of such gaps, and one rule
selects it after a suspension, a restart and a power cycle. The lowest gap must have stopped falling. A running link that sees a gap below the
range withdraws. If several stored routes match, the link covers all of them.

**Wrong guesses.** A range that followed each block's gaps at once matched the longer route in 1 of 10 seeds, so it now rises slowly.
Waiting 192 exchanges after every fall took 30 s on a loaded link, although a fall by the largest block needs no wait.
With the scatter of only the three lowest gaps below the range, one lucky gap lost a young calibration; it is now the median's.

An independent test found that the range spanned all earlier warming, and any small queue (`verify-survey/warming_widens_route_range`).
Both ends now follow a drift, and neither a sudden rise. A drift also saves the state (`verify-survey/restart_after_warming_loses_calibration`).

**Limit.** A route with the same round trip and another asymmetry gives the packets of a phase step on the old route.
The resolution is the timestamp errors plus the scatter of the blocks.

**Tests.** `RouteRecognitionTest.RouteWithinTheJitterOfALoadedLinkIsAnotherRoute` and `LoadedLinkRecognizesItsRouteSoonAfterAPowerCycle`; `RouteTest`.

**Cost.** With slack in the floor, recognition takes at least 16 exchanges. Under microseconds of jitter, it takes about 10 s instead of 2 s after a restart, and a first
calibration 4 to 8 s longer (`simulate`), so that one is saved at once. A sudden fall of the round trip beyond that resolution now ends the calibration; it took 2 µs before.
