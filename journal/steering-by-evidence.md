# Steering by evidence

Figures are from `simulate`, the worst of five seeds. No bound was exceeded in any of these faults.

| Fault | Cause | Change | Before | After |
|---|---|---|---|---|
| A perfect oscillator drifts in holdover | Each tick rounded the held time to 1 ns | `ClockEstimate` carries the remainder | 2,920 ns | 44 ns |
| Radios slew toward a one-way queue after their set was voided | The filter's deviation omits a standing queue | A radius beyond twice that of the last followed source counts as deviation | 449 µs | 606 ns |
| The same, at the end of the queue | The filter is confident before its set is narrow | During a handover, half of any excess radius counts | 606 ns | 276 ns; 820 ns if an edit has voided the set |
| Radios follow a link's raw asymmetry | A suspended calibration gave an asymmetry of 0 | The estimate keeps the calibration unless packets contradict it | 3.2 µs | 175 ns |
| A new filter's rate is taken after a holdover | The held deviation grew by the declared drift, and the better value won outright | Both rates are weighted by variance. The phase across the gap limits the held one's deviation | 119 ppb | 39 ppb |

The other accumulations of rounded steps were checked. The published clock, the PHC's segments and the lab's steered clock already carried
remainders. The pulse filter did not, and now does.

## Options

- Adding a constant bias to every deviation would stop a restarted node from following an undeclared link for an hour. Only the excess over the last followed source counts.
- Weighting the rates at each tick converges to the source within a few ticks, because its errors are correlated. So the prior is frozen at the last good source, for up to 60 s.
- The rate of a queued source is distrusted only on a link with an asymmetry limit. Without one, a wide set need not be a queue, and its rate is better than a holdover.
- Holding against every much wider source cost a lock after a grandmaster declared 3.5 µs of error: the held time was at the edge of the set. A source that alone gives a lock is followed.
- A slew limit that falls with the rate's uncertainty was not needed for 50 ppb.

chain-9 and cold-front give the same reports as before, on two seeds each.
With the later changes to acquisition, the queue gives 340 ns, or 997 ns with a voided set. carrier at 1% of its radios gives 96 and 104 ns.
