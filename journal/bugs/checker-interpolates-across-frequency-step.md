# The checker reported a true bound as false

Found by `sweep --seed 550001 --first-index 974505 --count 1`: an error of 347 ns against a bound of 346.9.

**Wrong guesses.** The node has a calibrated link, and partitioning it made the violation vanish, so the calibration was
suspected first. But the partition only moved the random streams: 1 of 100 seeds of the partitioned node failed too. The rounding
of a pulse was the second guess; it is covered.

**Cause.** No sampled read violates the bound. The checker also judges each record at its activation, and took the true time of that
instant from a straight line between two samples. The wander reversed by 176 ppb at 90.61 s, between samples 111 ms apart, so
the line was about 4 ns off. An exact pulse had just left 3 ns of slack.

**Fix.** The checker corrects the line with the oscillator's model. It adds no tolerance, and the old error could equally hide a violation.

**Test.** `ClockUpdateTest.KnowsTheTrueTimeOfARecordAtAFrequencyStepBetweenSamples`. Eight small scenarios with a larger wander were tried first, and
all passed without the fix. **Cost.** Three evaluations of the model for each record, in the lab only.
