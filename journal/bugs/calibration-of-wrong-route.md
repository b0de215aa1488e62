# One queued exchange selected the calibration of a longer route

Found by the independent test of the core: `core/calibration_of_wrong_route`. Radios locked 6 µs off with a bound of 350 ns.

**Cause.** Stored routes were matched against the running minimum of the round trip, which passes through every longer
route on its way down, and the first match was kept.

**Fix.** A route is selected only if a survey is in force, or if the link's declared floor is no lower than the route's.
[A shorter route within that range](calibration-matches-shorter-route.md) was a second bug.

**Rejected.** The first plan was to check the route at each exchange and deselect it. That leaves the bound false for as long
as a queue stands, and the checkpoint false afterwards. Requiring a survey everywhere would never select a route on a link without a window.

**Test.** `RouteTest.QueuedExchangeDoesNotSelectALongerRoute`.

**Cost.** After a boot on a stored route that is longer than `min_round_trip_ns` and is not the last one surveyed, the
calibration applies only after a survey.
