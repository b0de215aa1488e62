# Wrong intervals and late locks on one link

**Problem.** Five of 16 failures in 257,000 sweep schedules of 0.3.0 were small two-way route changes,
and seven saved failures came from links. We traced each one, and judged each fix by its rate over seeds.
All figures are `simulate`, on AMD EPYC virtual machines. "Now" includes other changes of the same time.

A sweep that drew mostly route changes and restarts was a poor tool: 1 of 18,000 schedules failed.
`route_benchmark` found more once it also reported aged maps and false asymmetries, and had `--start-up`.

## Result

| `route_benchmark` | Trials | Bound exceeded, 0.3.0 / now | No lock for 30 s | False faults |
|---|---|---|---|---|
| No option | 200,000 | 8 / 3 | 36 / 18 | 15 / 10 |
| `--first-event-s 45` | 200,000 | 25 / 12 | 112 / 60 | 16 / 14 |
| The same, `--seed 2000001` | 30,000 | 7 / 5 | 13 / 10 | 2 / 1 |

We traced failures from all three rows, so these are not held-out seeds. They were run with a narrowing
limit of an eighth, not the final third. The longest excess fell from 187 s to 5 s, but trials with an excess
over 1 µs stayed at 5 in the first two rows.

| Scenario, on other seeds | Runs | Failed, 0.3.0 | Now |
|---|---|---|---|
| `shorter-route-hidden-by-queue` | 32 | 21 | 2 |
| A grid of such queues, links and outages: bound exceeded | 300 | 65 | 40 |
| `relock-after-shortening-ramp` | 32 | 25 | 0 |
| `constant-bursts-in-both-directions` | 192 | 5 | 2 |
| `sweep-8104-6091` | 48 | 21 | 5 |

## Causes

Each gain is that of the change alone, unless the row says otherwise.

| Cause | Change | Gain |
|---|---|---|
| Bursts hid a new link's directions in turn. The fitted round trip included the rate's error times the gap | No floor is learned if that gap is longer than both idle periods | Bound exceeded in 300,000 start-ups: 6 to 1 |
| Two low packets of a burst stretched the period in which samples were paired | Contacts far from the central half are left out | `sweep-8766-8790` |
| A saved flat tail halved the margin of a queue that matched the floor | The state file holds no shape | Grid runs that fail only with a kept disk: 3 to 0. **Cost:** chain-9 misses `relock` after 16 of 100 crashes instead of 6, all with outages of 60 s or more |
| A node followed a new one-sided floor against its held clock | It covers both | Grid: 65 to 37 |
| That also covered a 672 µs step on a link with unequal jitter | Only within four margins, and before any fault | `sweep-8653-833`: 11 of 48 to 0. Grid: 32 to 42 |
| Two undecided changes in one direction counted as a decided asymmetry | The first must have been decided | `sweep-8039-5754` |
| A held interval that a moving floor had cut overruled `max_asymmetry_ns` for good | A distance within the floor's margin is no evidence | With other changes, excesses of 63 and 187 s fell to under 3 s |
| After a gap, the filter followed a shorter route, and its end was a fault | Such a diagnosis replays from the checkpoint | False faults with many partitions: 21 to 4 of 20,000, with other changes |
| For 60 s after a fault, and on an asymmetric route, ended low samples stayed in the polygon | They are left out there too | Standby links with a fault and a route change: 74 to 43 of 10,000 over the bound, with other changes |
| The first checkpoint after an outage was 74 µs wide, and stayed for 8 s | A checkpoint four times wider than the polygon is replaced | `relock-after-shortening-ramp`: 42 to 3 of 48 |
| A diagnosis waited 40 s to protect a held interval of 250 µs | 12 s, once that interval is useless | `restart-during-route-ramp` |
| The allowance for an undetected fall was 1 µs, but a slow link's outlier limit is far higher | It includes the margin and six deviations | Those standby links: 92 to 61 of 20,000 |
| The first low packets narrowed a standby around a wrong time, and the node then preferred it | The latest packets narrow an interval only in part | With other changes, 61 to 26 |

The last row is a trade-off. With no narrowing at all, carrier's median bound rose from 716 to 740 ns. An
eighth of the width cost it 2 ns, and chain-9 45 ns. An eighth and a quarter both kept a standby too wide for
a node to return to its preferred parent within 90 s. A third does not.

A longer route is now verified against its measured round trip less a quarter of the margin, not all of it. With
the other changes, two sweep schedules near that limit fell from 23 and 21 failures on 24 seeds to 2 and 6. The rest
[cannot be decided](../docs/error-bound.md#what-packets-cannot-decide).

## What failed

| Option | Result |
|---|---|
| Use a saved shape only if both margins are within a factor of 3 | The 3 wrong runs stayed, and `relock` failures rose from 6 to 11 |
| Require the two idle periods to overlap | No fewer exceeded bounds in 60,000 young links |
| Distrust every filter whose checkpoint was unsettled before it was narrowed | Standby faults over the bound: 64 to 102 of 30,000 |
| Let a young link cover three earlier filters, by up to 3 µs | 6 instead of 9 of 60,000, but 1,230 first locks after 10 s instead of 825 |
| Start a diagnosis at the first contradiction | 91 to 84 of 20,000; one bad timestamp could then count as a fault |
| No minor verdict while the fitted rate is impossible | A diagnosis never ended on 9 of 32 seeds of a frequency ramp. The round trip must now have risen too |

## Open

- A floor that falls on a young link while a burst hides the other direction still exceeds the bound, by up to 2.7 µs.
- About 0.4% of small symmetric changes are taken for one-way changes, because the filter has followed one
  direction. The time is then off by up to 2 µs, normally inside the bound. Always trusting the declaration
  would move the time on every small one-way change instead.
- 11 of 300,000 healthy start-ups count a fault, and 3 exclude the truth for a second or two. In those traced, bursts
  lasted through the first 9 to 15 s.
- `sweep-8014-9227` and `sweep-8034-2164` still miss `relock` on 3 and 1 of 32 other seeds.
