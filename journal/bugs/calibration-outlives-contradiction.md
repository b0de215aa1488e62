# A calibration outlived its contradiction by GNSS

Found by an independent record check: `record/calibration_outlives_contradiction_by_gnss`. A 13 s outage ended on another route.
The radio held over beside its healthy receiver, and at the next GNSS loss locked 5 µs off with a bound of 3.6 µs.

**Cause.** The link's set had grown enough to absorb the reroute, and only a break or 15 s of silence suspended a calibration.

**Fix.** While a current truechimer contradicts a source, 64 exchanges above its route's range suspend the calibration, and count as a change of the floor.

**Rejected.** Suspending at every contradiction would end the refusal of a parent that has stepped on an unchanged route.

**Test.** `RouteRecognitionTest.ReferenceEndsTheCalibrationAfterARerouteThatTheLinkAbsorbed`. **Cost.** None within the limits.
