# The test of two grandmasters after excess drift depended on its seed

It required all 16 radios to be locked from 30 s after a ramp of ten times the drift limit, on one seed. After link-only sessions changed the packet
timing, one radio of that seed locked at 33 s.

The last unlocked read, in seconds after the ramp, on seeds 1 to 40 (`simulate`):

| Build | Median | Seeds over 30 s | Worst |
|---|---|---|---|
| 0.7.0 | 23 | 4 or 5 | 36 |
| With link-only sessions | 24.5 | 7 to 9 | 34 |

So 0.7.0 fails the same test on other seeds, and 40 seeds cannot tell the two apart. A set absorbs the end of the ramp and empties up to 20 s later. The radio is locked until
then, and adopts both grandmasters one horizon afterwards. The ramp's end is thus the wrong origin for the timeout.

The test now runs eight seeds. It keeps the checks of the bound and the accuracy. A radio that is unlocked at 30 s must have lost its lock before then and regain it within 16 s, and at most one may be.
