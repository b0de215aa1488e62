# An estimator that only steers

**Problem.** The estimator of 0.4.0 had 4,400 lines, because it also kept the interval and diagnosed
every change of a path. With the bound in `src/bound`, it must only give a good time and rate. But
the filter alone still goes wrong: its delay model explains any error of an envelope as queueing.

**Choice.** The filter gains an excess delay and a ramp for each direction, both exactly zero on a
quiet link. A batch fit of the last 18 s replaces an envelope that it contradicts or knows much
better, and the difference goes into the excess, so a false alarm leaves the phase where it was.
The phase moves only when the round trip is the lowest measured one. This takes 1,600 lines with the
node's steering.

All figures are `simulate`, in ns. Single links ran on the link catalogue of release 0.4.0, with
added queue shapes, in a temporary harness. `tests/estimation` keeps the main cases.

## Single links

Mean RMS / worst error of 60 unseen seeds, without the constant asymmetry. The new estimator got no
declared floor, and a set as wide as the round trip.

| Link | 0.4.0 | Now |
|---|---|---|
| carrier access | 2.2 / 12 | 2.3 / 12 |
| carrier fibre, 32 Hz | 1.7 / 8 | 2.4 / 9 |
| chain-9 relay | 25 / 149 | 25 / 158 |
| chain-9 radio | 46 / 393 | 45 / 385 |
| Access at 1 Hz | 9.6 / 373 | 5.4 / 75 |
| Gamma of shape 3 against exponential | 431 / 1,498 | 480 / 2,392 |
| 5 ms slots, 2% open | 18 / 460 | 21 / 348 |
| After a boot in a 100 µs queue | 49,996 / 50,008 | 2.1 / 9 |
| 94% of packets wait one frame | 3,023 / 6,309 | 4.9 / 29 |
| One queue grows at 100 ns/s | 16,028 / 33,401 | 2.7 / 13 |
| A queue of 0.2 to 2.2 ms for 47 minutes | 15,502 / 148,213 | 3.3 / 21 |
| Alternating queues | 12,195 / 62,747 | 2.8 / 13 |
| Queues of 20.0 and 20.8 µs | 394 / 456 | 14 / 87 |
| Queues that grow at 1,000 and 980 ns/s | 3,147 / 5,988 | 2,997 / 5,934 |
| Both directions lengthen by 0.05 ns/s | 58 / 250 | 2.0 / 10 |
| By 0.5 ns/s | 551 / 966 | 6.1 / 24 |
| By 3 ns/s | 913 / 1,836 | 990 / 2,762 |
| By 30 ns/s for 200 s, and back | 11 / 136 | **303 / 1,690** |
| Both shorten by 20 µs in 30 s, and back | 6.6 / 162 | **183 / 3,663** |
| Both are 30 µs shorter at once, and back | 2.4 / 29 | **7.5 / 1,221** |
| One direction is 20 µs shorter | 7.3 / 36 | **8,865 / 10,021** |

The last row breaks `max_asymmetry_ns`, and has the same packets as the end of a queue that stood at
boot. One of the two must be wrong, and we chose the one within limits.

## What failed

| Option | Result |
|---|---|
| No ramp state; the sharper direction's fit replaces an uncertain rate | Two growing queues: 460 µs, because the rate followed one of them |
| One ramp for both directions, learned by inflating its variance | That case 5.9 µs, but a one-way ramp 13 µs. With a fitted ramp for each direction, 11 |
| Accept any sloped fit that is sharper | A step reads as a ramp: 100 µs after a step of 300 ns. The fit must now also be sharp against its own slope |
| Move the phase as soon as one envelope falls | Both directions 30 µs shorter: 16.6 µs, while a burst hid the second fall. Both directions must now confirm |
| Restart whenever one fit contradicts the phase | chain-9 radio 9,160 instead of 418 |
| Never restart on a lasting contradiction | 5 of 100 runs stayed over 250 µs off after arbitrary delays |
| Pull the floor toward a coarse first window despite a declared one | Boot in a burst, mean error from 8 to 40 s, worst of 100: 5,916 instead of 236 |

Halving or doubling any of nine constants moved the geometric mean of the RMS errors by under 4%.

## Handover at a node

After a restart, a young link is worse than the estimate that the node holds. Radio's worst error on
commissioned chain-9 with one relay restart, mean / median of 300 runs:

| Rule | Error |
|---|---|
| Blend by the widths of the source's and the node's sets | 1,114 / 581 |
| Also follow a source whose deviation is under 5%, or 1%, of the node's width | 1,297 / 866; 1,231 / 750 |
| **Keep a deviation for the held estimate, and switch when the source's is within twice that** | **307 / 217** |

The wrong guess was that a young link has a wide set. A source's set was already narrowed by the
node's history, so the widths were equal. The time to re-lock was the same under all three rules.

## Outliers after holdover

After 70 s of holdover, a filter with a few new samples claimed deviations of 3 to 163 ns at 0.5 to 1.3 µs
from a held estimate that was 30 ns off. The storm at 1% of its radios, worst of seeds 1 to 6 (`simulate`):

| A source more than three held deviations away | Worst error |
|---|---|
| Is followed at once | 3,256 ns |
| Must persist for 2 s, unless the set excludes the held estimate | 547 ns |
