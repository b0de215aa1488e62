# A first survey takes a constant queue for the floor (open)

Found by a search for false floors: scenarios/known-failures/constant-queue-hides-rare-floor.toml, on 12 of 12 seeds.

**Cause.** The margin comes from the 32 lowest gaps. If a constant queue stands for 95% of the window and unqueued packets are rare,
all 32 can lie behind that queue.

**Two worlds.** In one, the floor is F and a queue of 2 µs pauses for 96 exchanges, none of which is unqueued. In the other, the floor is
F + 2 µs and no queue stands. Both give the same samples, so only a wider margin or more samples can help. A queue of q stays hidden
with probability 0.95ⁿ, where n packets have less jitter than q. For 10⁻⁶, n is 270, so the margin must reach the 270th lowest gap.

**Attempt.** Each block size's margin was at least the spread of its 270 lowest gaps (`simulate`):

| | Before | After |
|---|---|---|
| That scenario for 300 s: `bound` violations | 7,311 | 0 |
| carrier-surveyed at 0.1% of its radios: bound p50 / p99 in ns | 822 / 1,157 | 851 / 1,221 |
| chain-9, seeds 1 and 2: locked ratio | 1, 1 | 0.74, 0.72 |
| The same: `relock` violations | 0, 0 | 6, 8 |
| The same: first lock in s | 1,243, 1,181 | 1,977, 2,080 |

So samples can exclude it, but this form breaks the re-lock promise on congested chains in plain use, and it was not merged.
The likely reason is that those links need large blocks, and 270 blocks of 256 take 72 minutes at 16 Hz.

**Not tried.** Counting 270 packets in each direction, by their distance from a block's lines, instead of 270 blocks.
