# A restored survey selected the old calibration on a slightly longer route

Found by an independent record check of the core: `record/stored_survey_selects_old_calibration`. After a boot on a route
that was 1.5 µs longer, a radio locked 6.7 µs off with a bound of 1.1 µs.

**Cause.** A stored floor applies up to 2 µs above its lowest gap, which is safe for a lower limit. The link then identified
its route by the stored gap, not a measured one, so it always matched. The first complete survey never reported a longer route.

**Fix.** The route is identified by the measured lowest gap. A first survey whose floor is above the stored range is a longer route.

**Test.** `AssistanceTest.StoredSurveyDoesNotSelectTheCalibrationOnASlightlyLongerRoute`. Its first version shifted the grandmaster's
links, of which there are none, and so failed with the fix too.

**Cost.** After a power cycle, a calibration waits until the link repeats its lowest gap to within the timestamp errors.
Under jitter, that can take minutes.
