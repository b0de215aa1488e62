# A survey took a queue for the floor

Found by a search for false floors. All figures are `simulate` or `survey-benchmark`.

| Trigger | How it showed | State |
|---|---|---|
| A constant queue and rare unqueued packets | scenarios/regressions/constant-queue-hides-rare-floor.toml, on 12 of 12 seeds | Fixed |
| Ten saturated switches | The set excluded the truth in 63 of 100 link-days | Fixed |
| A third party's Sync that always waits for a slot | By reading | No fix is possible |

## A constant queue

**Cause.** The margin came from the 32 lowest gaps. If a queue stands for 95% of the window, all 32 can lie behind it.
A queue of q stays hidden with probability 0.95ⁿ, where n packets have less jitter than q. For 10⁻⁶, n is 270.

**Failed attempt.** A margin that reached the 270th lowest *block* left chain-9 locked for 73% of the time. Its links need
blocks of 256, and 270 of those take 72 minutes at 16 Hz.

**Fix.** The margin reaches the 270th lowest *packet* of each direction, measured from its block's line (`DelayTail`).
Alone, that would withhold the floor from a quiet link with only 80 packets outside a long queue. So 28 of 64 consecutive packets
also suffice: at a share of 270 in 1,600, that many occur with a probability below 10⁻⁶.

**Wrong guess.** With the new margin in the test for a longer route, a candidate was dropped before it had 270 such packets, and the
route was never followed. The old margin now keeps a candidate, and the new one promotes it.

## Saturated switches

**Cause.** Behind n saturated switches, P(queueing < x) ∝ xⁿ, and the margin covered n = 4. An exponent of 8 for every link
had cost chain-9 its lock, and [the shape of the lowest gaps](../survey-tails.md) hides exactly the surveys that miss.

**Fix.** The shape is taken from each direction's packets, at ranks 4, 16 and 64 of every block of 256, which hardly depend on
the lowest gap. The lower two take 0.18 of the whole distance with exponential delays and 0.42 behind ten switches. The threshold of 0.29 is
four standard deviations from both after the six blocks of a first survey (calculated). Above it, the margin covers an exponent of
10 for each such direction, at rank 270 or at the ranks of the lowest gaps. Ten switches are the longest path of ITU-T G.8261.

**A slip.** The first version left 17 of 100 link-days false: each block's first packet inherited the gap of the block before, and so was counted
again and again (`FloorSurveyTest.PacketGapOfOneBlockDoesNotCountInTheNext`). The first guess was that one of a day's thousands of candidates for a
longer route had missed the shape. That changed none of the 17, but remains possible, so a candidate with fewer thin tails than the current survey needs four times the exchanges.

**Limit.** No exponent covers every path. A hundred saturated switches give a nearly normal delay of 60 ± 3.5 µs. A route that is 15 µs longer each way,
with a normal delay of 30 ± 3.5 µs in one direction and a clock that is 15 µs off, gives the same samples.

## A third party's slot wait

In one world, each direction takes F, and every Sync waits W for a slot whose frame divides its period. The grandmaster sends without jitter,
and takes at least W to answer a Delay_Req. In the other, each direction takes F + W/2 with no slot, the grandmaster's clock differs by W/2, and it
answers from a polling loop with the frame's period. Both have no asymmetry, and every timestamp and arrival time is equal.
A survey that gives the second world a floor gives it to the first. Withholding it from both would end every survey below a hardware grandmaster.

## Tests and cost

That scenario, `FloorSurveyTest.ConstantQueueCannotHideRareUnqueuedPackets` and `MarginCoversTenSaturatedSwitches`.
Two older tests expected a floor from 35 and 100 unqueued packets, which is this bug; they now run until there are 270.

| | Before | After |
|---|---|---|
| chain-9, seeds 1 to 6: locked ratio; mean bound p99 | 1; 3,976 ns | 1; 3,980 ns |
| carrier-surveyed at 0.1% of its radios, seeds 1 to 3: bound p99 in ns | 1,163, 1,167, 1,161 | 1,161, 1,167, 1,166 |
| `sweep --no-operations --links surveyed --count 1000 --seed 4101`: `availability` misses (avoidable) | 87 (17) | 94 (24) |
| The same: `relock` misses (avoidable) | 22 (14) | 26 (17) |
| Link-days of 100 with the truth outside the set: ten saturated switches downstream; both ways | 63; 13 | 0; 0 |

Five priority switches at 80% load have nearly the shape of ten saturated ones, and get the same margin. Four such surveyed hops
locked after 439 s, and now never do (scenarios/known-failures/surveys-behind-loaded-switches.toml). A graded exponent would not help:
the share is 0.38 behind three saturated switches, and 0.42 behind ten (calculated).
