# A failover ended a disagreement

Found by the sweep: seed 270001, index 3720.

## How it showed

With a false `max_asymmetry_ns`, two grandmasters differ by 230 ns, and their sets barely overlap. A relay raises the alarm at 20.3 s.
It fails over to the wrong one 1 s later, which ends the alarm. From 37 s to 60 s its bound is up to 80 ns too small.

## Cause

Rule 4 stores a disagreement as a source's offset from the node's set, until the source's set excludes that offset. A failover to that source
moves the node's set to it, so the offset is excluded without a new packet. The previous parent still overlaps, so it gets no disagreement of its own.

## Fix

While the active source has a disagreement, `SourceBank::transfer_disagreement` gives the opposite offset to each source that has narrowed
the node's set since the checkpoint. The existing evidence ends it. A failover back, or one to the local reference, takes the same path.

Within the limits no two sets are disjoint, so no disagreement exists and nothing changes. Otherwise the transfer only leaves a standby out of an
intersection, adds a cover and keeps the alarm, which is how the node treated the same pair before the failover.

A wrong guess was that the lasting alarm would prevent the lock. The relay locks again after 0.3 s, as it did before.

## Tests

`SourceBankTest.DisagreementEndsOnEvidenceAndNotOnAFailover` fails without the fix, and checks that a repair ends the alarm.
The schedule is scenarios/broken-limits/failover-in-small-disagreement.toml.

## Cost

The bound covers both parents while they disagree. In that schedule `usable_ratio` falls from 0.919 to 0.872, and `locked_ratio` stays 0.868.
These sweeps of 1,000 schedules print the same failures and totals with and without the fix:

| Command | Unsafe | Failed |
|---|---|---|
| `sweep --seed 280101` | 0 | 38 |
| `sweep --seed 280102 --no-operations --broken-limits` | 113 | 184 |
