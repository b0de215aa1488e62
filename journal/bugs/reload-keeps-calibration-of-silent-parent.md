# A reload kept the calibration of a parent that had not answered

Found by the independent test of the operator's tools: `operator/reload_keeps_calibration_of_silent_parent`. The documented
discard had no effect while the link was down, and the radio later locked 4 ms off.

**Cause.** `Source::try_reconfigure` accepted any path change without a link, although the source already held the state
file's survey and calibrations.

**Fix.** Without a link, the new limits must imply the old ones. The same mistake kept a stored survey after its window
was removed, so that a different window could later restore it; a survey is now held only under a declared window.

**Test.** `SavedStateTest.ReloadDiscardsTheMeasurementsOfASilentParent`. **Cost.** None.
