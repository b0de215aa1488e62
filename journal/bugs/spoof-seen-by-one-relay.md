# A relay that had not yet seen a spoof narrowed a radio's bound

**How it showed.** One of two grandmasters ramps by 0.01 ppb/s. The radio's bound was false over 10 s after the packets showed the ramp: 271 ns against an error of 289 ns in seed 773004 (`simulate`).

**Cause.** The relays' asymmetries differ, so one covers both grandmasters from 330 s, and the other from 346 s. The second relay's set removed the first one's cover.

**Fix.** A relay detects the other grandmaster's offset only once the two sets conflict. Until then, another relay's cover is within two widths of its set. So it refutes only a wider cover.
Keeping every cover would let one relay with a false link widen, without limit, the bound of radios that have a correct alternate.

| Each change is on top of the one above it | Seeds 773001 to 773040 with a violation |
|---|---|
| Before | 13 |
| Keep a small cover against a relay of the same grandmaster | 7. The first relay moves to the other grandmaster, and its cover was then ignored |
| Keep it for any grandmaster. After a change of parent in a dispute, cover the new parent's whole set, which the checkpoint had cut | 1. The first relay has no lease for 0.3 s at its change |
| Keep it without a lease | 0 |
| Not against a relay that has a cover of its own | 0 |

Without the last change, each hop's cover widened the next one's: in index 200 of 0.7.0's `--broken-limits --no-operations --seed 361003`, `transmit_ratio` fell from 0.86 to 0.19. It is 0.86 again.
A small cover still costs some: index 158 transmits 0.78 of the time instead of 0.88.

Before any relay has detected the ramp, the bound can still be false, as with any [ramp within the drift limits](../../docs/error-bound.md#what-packets-cannot-show).

**Test.** `outages/slow-spoof-seen-by-one-relay`, on four seeds.
