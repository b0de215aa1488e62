# A cleared adjustment under a stopped daemon counted as a reset

Found by the independent test of the PHC fixes: `verify-phc/relock_ignores_covered_error`. An i40e link change cleared an
adjustment of 40 ppm while the daemon was stopped. After 14 s, reads failed although their bound covered the drift, and the
next lock changed the error by 545 µs at 150 ppm.

**Cause.** Neither the drift that `OffsetForecast` can explain nor the bound of `LostClock` included a clearable adjustment.

**Fix.** Both add that adjustment times the age of the forecast. The deviation is then covered as a jump.

**Not covered.** The daemon cannot know of a jump that only readers saw before a later reset, so the next lock does not
wait for its size.

**Tests.** `OscillatorMonitorTest.ClearedAdjustmentUnderAStoppedDaemonIsNoReset` and
`LockAfterAResetWaitsForTheErrorOfAClearedAdjustment`.

**Cost.** The bound counts the drift twice, as clearing error and as a jump. With such a driver, the lock after a reset
under a stopped daemon waits longer, still for at most 20 s.
