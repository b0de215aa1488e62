# Periodic packets on a slotted link

All figures are `simulate`.

## Problem

One of 500,000 surveyed schedules had a false bound. A third party sent Sync at 64 Hz through a frame of 15.625 ms, every Sync
waited for the open slot, and the survey took the wait as a floor. With the generator biased toward third parties, slots and
wide budgets, 0.5.0 failed 7 of 5,000 schedules, by up to 2.5 ms. It now fails none of them.

## A third party's Sync

Unsafe runs, each of 16 radios for 150 s, with that frame open for 10%. Each row includes the response time.

| Option | Downstream slotted | Both slotted |
|---|---|---|
| 0.5.0, without the response time | 160 of 160 | 158 of 160 |
| The survey's lowest round trips all have a late Sync; jitter filter gain 1/16 | 69 of 160 | 97 of 160 |
| The same with a gain of 1/4, whose transients mislabel fewer packets | 0 of 80 | 48 of 80 |
| One-way delays in blocks of 256, from paired exchanges only | 0 of 160 | 82 of 160 |
| **The same, from every Sync** | 0 of 160 | 0 of 160 |

An upstream wait hides the pattern in round trips. Pairing prefers late Sync messages, so too few early ones were left.

The time from Delay_Req to Delay_Resp is an upper limit on the floor at the request's dithered phase. Alone, it did not fix the
scenario: a general message has no timestamp, and the relay read it up to 3.9 ms late. It stays, because it is the only
evidence if a hardware grandmaster's Sync has no jitter.

Not built:

- **A new grant, to move the phase.** No server has to restart its timer, so safety cannot rest on it.
- **No survey without proof of a free slot.** A Sync without jitter can never give that proof, on any link.

## Our own packets

The [random walk](request-dither.md) covers a frame in 1,200 ticks, but only 80 exchanges of a survey need be free of a standing
queue. `regressions/queue-hides-open-slot` failed on 38 of 40 seeds with the walk and the [new commit rule](survey-liveness.md).
The old commit rule hid most of that by chance: with 16 radios, 1 of 160 runs failed instead of 50.

The dither is now a triangle sweep over 20 ms with random steps, and no seed fails. A faster walk would also cover the frame,
but would make the mean rate over a few seconds vary by about 1% (calculated).
