# A pause or an outage counted toward a horizon

**Found by.** The design review (case 5).

**How it showed.** By reading: a resumed node promoted pending sets, cleared suspects and adopted before it could see a withdrawal.

**Cause.** Horizons compared monotonic times.

**Fix.** They count only time in which the node runs and the source answers.

**Test.** `PauseAndSilenceDoNotCountTowardAHorizon` and `PauseNeitherAdoptsNorClearsASuspect` in tests/bound/source_bank_test.cpp.

**Cost.** In an outage the checkpoint stays 15 s older. The silent source's own set still gives the holdover bound.
