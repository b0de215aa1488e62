# A relay that has not yet seen a spoof narrows a radio's bound (open)

**How it showed.** One of two grandmasters ramps by 0.01 ppb/s. On 4 of 20 seeds (`simulate`), the radio's bound is false over 10 s after the packets show the ramp: 271 ns against an error of 289 ns in seed 773004.

**Cause.** The relays' asymmetries differ, so one covers both grandmasters from 330 s, and the other from 346 s. The radio intersects the sets of one grandmaster, so the second relay's set removes the first one's cover.

**Not built.** Keeping a parent's cover against a truechimer of the same grandmaster would let one relay with a false link widen the bound of radios that have a correct alternate.

**Test.** `timing-dependent/slow-spoof-seen-by-one-relay`.
