# Recovery after a broken limit

## Problem

Release 0.5.0 violated `recovery` in 14 of 16,000 broken-limits schedules. All figures are `simulate`,
from `sweep --broken-limits --seed 41`. The reduced schedules showed four kinds:

| Kind | Cause |
|---|---|
| Holdover for an hour beside two grandmasters that agree | The node's own fault bent a survey's blocks and lowered its floor. The next survey read as a longer route, which took the link's vote. The checkpoint never advanced, so the vote never returned |
| Locked, with a false bound of 30 ns for minutes | The link broke, its new set overlapped the checkpoint, and the suspicion cleared. But the fault was the node's own, so the checkpoint was false and kept narrowing. An OCXO needs 1,000 s to grow over 600 ns |
| The same after a one-way shorter route had ended | The cover waited for an unconfirmed link. A set that grows toward the packets looks confirmed |
| A ring that does not reverse, also within limits | A relay gave a weight to an unlocked neighbour, so its label never passed that neighbour's. `ring-reverses-under-a-queue` was unlocked for its last 287 s; now for 5 s |

## Options

| Option | Schedules | `recovery` | `bound` | `accuracy` | `relock` | Result |
|---|---|---|---|---|---|---|
| Release 0.5.0 | 48,000 | 65 | 5,205 | 1,624 | 3,050 | |
| Votes, and forget older packets when a suspect clears | 24,000 | 18 | 2,574 | 851 | 1,685 | Rejected: a queued suspect erases the checkpoint, and a stepped grandmaster is then accepted (reasoned) |
| Votes, and keep the cover until the older sets have grown over it | 48,000 | 45 | 5,087 | 1,622 | 3,138 | Kept. It only widens |
| That, supporting votes, no weight for a lower rank, and returning suspects | 42,000 | 34 | 4,411 | 1,399 | 2,730 | Kept, without returning suspects |
| That, and widen a squeezed set | 48,000 | 37 | 4,968 | 1,618 | 3,131 | Rejected, see below |
| The kept ones, with the older sets taken at the end of the contradiction, and the cover for a returned route | 40,000 | 16 | 4,216 | 1,358 | 2,548 | Kept |

The rows add several changes each; none was swept alone. The last also has a new survey and a defect of
the oracle, since fixed, which excused too many missing locks. Its `recovery` misses, avoidable or not, are 45 of 40,000 against 88 of 48,000.

- **Votes.** A route moves a set by at most half of the change of its floor, so a link that disagrees by more
  than the whole change votes. Floors have margins of tens of µs after a fault, so that alone left five such
  schedules. A link with a changed floor, or a young relay, now also supports another link's vote.
- **Returning suspects.** A source that missed the checkpoint would clear once its largest offset fell below 0.75 of the
  one at the miss. It did not mend the schedule that suggested it, because an aged checkpoint is wider than a first one.
- **Squeezed sets.** A false end stays while the true end closes in, so the set becomes narrower than its declared
  asymmetry allows. Widening it again mended 3 of 7 such schedules and cost carrier nothing. But a restarted
  node does not know how narrow its parent's set has been, and lost its lock below a parent with a wide one.
- **Wrong guess:** that a cover could be merged into the checkpoint when a new survey ends. The set is still
  wide for six exchanges then, and a one-way route was adopted.

## What remains

Of the last row's 16, the oracle calls 15 detectable.

| Schedules | Kind |
|---|---|
| 8 | A false bound. In seven, a set absorbed a fault, or its end, without emptying |
| 3 | A true bound over the budget, through a survey's margin |
| 4 | A true bound that covers a suspect or a lowered floor for good |

Only a finite memory ends every false set. That would give up the lock in each standing queue that outlasts it,
within the limits too, so we did not build it.

## The release's sweeps

With the corrected oracle, 11 of 16,000 new schedules (seed 550002) violate `recovery`, 9 of them detectably.
So the gain on new seeds is smaller than on the seed that we worked with.

Within limits, 3 of 1,000,000 schedules (seed 550001) violate `bound`. Release 0.5.0 passes those three files, but its
request times differ, so that does not show a regression. The proven one fails on 34 of 1,000 seeds
in 0.5.0, and on 40 now. Our unconfirmed guess is a Sync that was
timestamped after the reference loss, and applied under the status from before it.
