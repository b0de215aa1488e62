# A cooling fibre unlocked a surveyed link

Found by the independent test of the core: `core/fibre_cooling_unlocks_surveyed_link`. Both directions shortened by 100 ns, and
the node held over for a whole `floor_window_s`, with its subtree.

**Cause.** A gap two timestamp errors below any earlier floor refuted the survey, as a new route would.

**Fix.** While the falls of the last window, or of 10 minutes if that is longer, add up to at most 500 ns beyond the timestamp errors, the survey takes the gap as one more sample.
Its margin grows to a multiple of the fall until enough such gaps follow. The link's set restarts on the new floor, and the node covers
the sum of the falls for that time, because they may have revealed a surveyed queue. The state file is replaced once its floor is above the lowest gap.

**Rejected.** A withdrawal at each fall would restart the sets of a whole subtree every night. A sum that ends only after a window without
a fall never ends while a fibre cools steadily.

**Tests.** `FloorSurveyTest.FloorFollowsACoolingFibre` and `SmallFallsThatAddUpRefuteTheFloor`;
`CommissioningTest.FibreCoolingKeepsTheSurveyAndTheLock`.

**Cost.** The bound is wider by the fall for that time. A sudden fall can still empty the link's set, which costs a horizon.

**Regression.** The refutation had also ended a calibration, so a reroute that was shorter by a small fall kept it
(`verify-survey/small_fall_keeps_calibration_after_reroute`, from an independent test of this fix).
The [route's own range](routes-within-jitter-count-as-one.md) now decides that: `RouteRecognitionTest.RouteThatIsShorterByASmallFallIsAnotherRoute`.

The same test found that a queue draining at 10 ns/s never added up within a short window (`verify-survey/draining_queue_keeps_false_floor`),
hence the 10 minutes. Cooling under a stopped daemon still cost a window (`verify-survey/cooling_while_stopped_discards_survey`), so a stored
floor now drops by the whole allowance at its first fall: `FloorSurveyTest.StoredFloorFollowsAFibreThatHasCooledSince`.
