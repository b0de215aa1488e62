# A slow ramp after a partition

`known-failures/slow-ramp-after-partition` (`simulate`). A partition of 200 s leaves a changeable route with a set of 32 µs. A ramp of 10 ppb/s then compresses it, and rule 10 widens the bound.
After 45 s the route's limits are no longer renewed, and the set grows again at its false rate. It lacks no width then, and the bound is false for about 30 s, by up to 19 µs.
Why the renewals stop was not traced. 0.7.0 kept the calibration, and its bound holds. At 20 ppb/s or more, or after a partition of 60 s, this one holds too.

A ramp of 5 or 10 ppb/s that begins 10 s before GNSS ends also raises the limits of a verified route. Its bound is false by up to 363 ns, as that of 0.7.0 is, but 3 s longer.

[The options tried](../last-wrong-times.md#a-ramp-on-a-changeable-route) end the rest of this kind.
