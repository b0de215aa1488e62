# A changeable route has no lock after a partition in a GNSS outage

**Open.** scenarios/known-failures/partition-on-changeable-route.toml. `max_round_trip_change_ns` avoids it.

**How it shows.** A TCXO's bound is 3.06 µs at the end of a 60 s partition, as in 0.7.0, and then stays near 3.6 µs. The budget is 2 µs.
0.7.0 locked again by guessing the route. The oracle, with no survey margin, has 1.7 µs at that time, and 1.3 to 1.9 µs over the next 100 s.
With a floor that is 200 ns too low it has 2.25 µs, and then 1.6 to 1.9 µs. So an ideal node could lock, narrowly.

**Causes.**

- The last horizon of pulses is lost. After the receiver's loss, the pending sets derive from a checkpoint that is 15 s older, and replace the better ones.
  The pulses alone would give 2.48 µs.
- The calibration counts the parent's bound twice, so the link's set is no better than that holdover: 640 ns before the partition, against the oracle's 370 ns.
- The rate after the gap limits the phase gained in it. A polygon of phase and rate cannot use that, because the new asymmetry is a third unknown.

Fixing the first alone gives no lock, and those pulses are the ones that a spoofer leaves behind.
