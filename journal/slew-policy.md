# Slewing the published clock

## While locked

The estimate jumps whenever a near-floor packet arrives. Following it at once turns each jump into
frequency error, and a radio allows 50 ppb. Following it slowly might cost time error.

Worst of seeds 1 to 10 (`simulate`, one estimator version for all rows). "Demo" is `demo.toml` with
192 radios, no events, 240 s and a 90 s warm-up. Each cell is time error in ns / frequency error in ppb.

| Slew for an offset x | chain-9 | Demo |
|---|---|---|
| x per 0.1 s, practically unlimited | 763 / 334.9 | 154 / 189.4 |
| x per 1 s, at most 8 ppb | 741 / 33.3 | 153 / 11.1 |
| **x per 16 s, at most 38 ppb** | **737 / 33.8** | **148 / 12.5** |
| The larger of that and: x per 1 s, at most 38 ppb | 765 / 58.4 | 153 / 40.3 |
| The larger of that and: x per 1 s, at most 12 ppb | 755 / 36.9 | 153 / 15.0 |
| The larger of that and: x per 1 s, at most 8 ppb (first version) | 742 / 33.1 | 153 / 13.1 |
| The larger of that and: x per 1 s, at most 4 ppb | 726 / 33.9 | 153 / 13.1 |
| The larger of that and: x per 4 s, at most 8 ppb | 739 / 33.1 | 152 / 12.6 |

The wrong guess was that small offsets need a fast stage to keep the time error down. They do not:
most jumps are noise, and the estimated rate is applied at once, so a slow phase correction does not
lag behind the oscillator. The fast stage was removed. The 8 ppb limit alone is as good on these
networks, but needs 250 s to remove 2 µs after a poor first lock, where the chosen rule is within
250 ns after 51 s (calculated). The 33 ppb on chain-9 hardly depends on the slew, so it comes from
the estimated frequency.

## Returning from holdover

The limit of 100 ppm applies to the change of the time *error*, and so to the published rate minus
the true rate, which the node does not know. A fixed slew fails in both directions (calculated):

| Option | Failure |
|---|---|
| 90 ppm on top of the estimated rate | A silent frequency step of over 10 ppm upstream breaks the limit. An error of 30 ms also takes 33 s longer than at 100 ppm, which is more than a re-lock may take |
| Total rate within 100 ppm minus the oscillator's declared offset | Safe for any target. But a 5 ppm TCXO may get only 90 ppm, and a 100 ppm crystal gets nothing |
| **The estimated rate interval plus a margin, cut to the declared range** | Chosen |

The margin is 30 ppm for short slews, so for a TCXO with an error under 2 ms the result equals the
second option and holds for any target. For longer slews the margin shrinks so that it costs 2 s for
each factor of e in the error, and the limit then relies on the rate interval, as the bound does.
`RelockTest` removes up to 100 ms within 25 s of the time that 100 ppm needs, at both ends of the
declared range.

## A rate interval from the node's own history

On separate machines, with round trips of 2 ms and the default limit of 100 ppm, the deepest radios
drifted at up to 40 ppm for a whole run. A target's rate interval is the sum of its links' intervals.
Once it covers the declared range, the only safe rate is the oscillator's own.

The first guess was that depth alone does this. It does not: nine such links with two faults in an
hour kept the error under 3 ms. Restarts do, because each discards the rate measured on both links of a
relay, and some link of a long chain is always new. `scenarios/software-timestamps.toml` restarts
two relays a minute (`simulate`, seeds 1 to 4, from 600 to 1,200 s):

| Rate interval for the slew limit | Worst error | `locked_ratio` |
|---|---|---|
| The target's | 65 to 67 ms | 0 to 0.07 |
| **Also cut by two of the node's own time intervals** | 0.16 to 0.29 ms | 0.91 to 0.92; the rest is the restarts |

Two intervals of radius B, T seconds apart, confine the mean rate to 2B/T either side. The slow rate
at the end differs from that mean by at most the wander plus half of the drift over T. So the limit
of 100 ppm rests on the same assumptions as the bound, and keeps its margin on top. A target that
contradicts the history discards it. `RateHistoryTest` checks containment at the declared limits.

The narrower interval is used only for the slew. In the bound or in replies to clients, it would
carry an undetected fault for many minutes.

What remains is the start. Until 2B/T and the margin fall below 100 ppm, after about 30 s for each
millisecond of B, a crystal at the end of its range drifts by up to 1.8 B (calculated). Measured from
20 s on, the worst error was 6.0 to 7.2 ms with B near 5 ms.

## Lock hysteresis

On chain-9, a deep node can lose its lock during the first 15 minutes and need more than 30 s for a
stable one, which violates `relock`. At commit 1c79002 that happened on 3 of 10 seeds in `run` and
7 of 40 in `simulate`. Later changes, mainly to the estimator, made it rare, and hysteresis does not
remove the rest (`simulate`, seeds 1 to 400, 1,300 s):

| Bound that allows a lock | Seeds that violate `relock` | Median first lock of the radio |
|---|---|---|
| **85% of the budget, rising to 100% over 10 s (kept)** | 77, 178, 391 | 736 s |
| Re-lock rising over 3 s | 77, 178, 391 | 736 s |
| First lock from 70%, rising over 40 s | 77, 391 | 752 s |

A narrower bound on deep chains was the remedy; see [chain-bound.md](chain-bound.md).

## The frequency bound and the transmit gate

A gate on the phase bound alone opened during the last milliseconds of a fast slew, at 90 ppm. The
lab's 1 s mean hid that. The page already held the rate interval and its limits, so the reader
computes the frequency bound, and the page format stays.

| Option | Result |
|---|---|
| End a fast slew as soon as the gate could open | One of 12 `RelockTest` cases locked 606 ns off |
| **Start one only after 15 ms of muting, and finish it** | All lock within 250 ns |

carrier and carrier-failover at 2% of their radios have a `transmit_ratio` of 1.0000 (`simulate`, 10
and 8 seeds). The tracking slew of a locked clock changes only near the 100 ppb limit. With
`steer_phc`, `demo.toml` has 1.000000, and re-locks in 1.2 s after 600 s without grandmasters, with no
`frequency` violation (`run`, one seed each).

## What gentle correction costs

The comparison is a build that removes an offset x at x per 0.1 s, without the limits for the gate
(`simulate`; carrier at 1% of its radios). Each cell is gentle / immediate.

| Scenario | Worst error, ns | Worst frequency error, ppb | Slowest re-lock, s |
|---|---|---|---|
| carrier, seeds 11 to 16 | 242 / 240, 231 / 236, 228 / 239, 184 / 189, 199 / 205, 198 / 198 | 5.5 / 32.7 | |
| carrier-failover, seed 11 | 239 / 242 | 9.7 / 150.8 | 0.33 / 0.33 |
| `faults/cheap-oscillators.toml`, seed 11 | 143 / 128 | 21 / 131 | 1.20 / 1.20 |

It adds at most 2 ns on carrier. The last row is its worst case among 27 fault scenarios, and the
slowest re-lock was the same in all of them.
