# Fusion

## Problem

Constant asymmetry was 63 of carrier's 65 ns RMS. No filter on one link can remove it, but every node
already measures two standbys. All figures are from `simulate`.

## Options

carrier, seed 1, `radio_scale=0.02`, 260 s. One seed does not separate worst errors within about 10 ns.

| Option | Worst, ns | RMS, ns | Bound p99, ns | Frequency error, ppb |
|---|---|---|---|---|
| Active parent only | 204 | 64.7 | 1,005 | 5.5 |
| Only relays fuse | 171 | 56.6 | 983 | 4.5 |
| All fuse, equal weights | 111 | 36.7 | 988 | 4.0 |
| All fuse, inverse-variance weights (ships) | 114 | 36.9 | 992 | 4.0 |
| The same weights on each standby's offset, averaged over 30 s | 124 | 36.7 | 994 | 4.9 |
| As shipped, with a radio's 19 Hz split 8, 5.5 and 5.5 instead of 16, 1.5 and 1.5 | 113 | 37.3 | 951 | 3.7 |

- Wrong guess: a TCXO's standby at 1.5 Hz would be too noisy to use directly, so we built the averaged
  offsets first. They need state for each source, and gained only on carrier-failover: a shift of 37
  against 49 ns.
- Equal weights are as good on carrier, where a node's links are of one class. They would give a
  congested or undeclared link a third of the weight, which we did not measure.
- The even split does nothing for the error and takes 4% off the bound. It would halve the rate that
  `rate_hz` promises with the active parent, so the split stays.
- Selection and fusion take 0.8% of the simulator's samples in `perf`.

## The loop rule

A standby nearer the root passed the rule in only 29 to 61% of checks, because the relay's label
followed the active parent, whose replies are fresher.

| Option | Result |
|---|---|
| Order weighted edges by stepsRemoved alone | Not built. Stale depths allow a cycle during a failover |
| A second label for weighted edges | Not built. A cycle can mix both kinds of edge, and release 0.4.0 would not send it |
| Take the label below the lowest of all weighted parents | Ships. Labels never fall, so a standby that has passed keeps passing. The wire is unchanged |

The label now lags by up to one standby period for each hop, and stands still from a standby's failure
until its fourth missed reply. `models/loop_rule.pml` allows any set of edges, has 4.5 million states, and
finds a cycle without the new rule.

## Sweeps

| Schedules | Before | After |
|---|---|---|
| `--count 1000 --seed 23`: unsafe; with any violation | 0; 11 | 0; 11 |
| `--broken-limits --basic-keys --count 3000 --seed 14`: unsafe | 463 | 465 |
| Of those, `accuracy`; `bound`; `traceability` | 122; 385; 83 | 122; 388; 77 |
| With an avoidable `relock` violation | 231 | 241 |

Four schedules gained an `accuracy` violation and four lost one. The excuses still follow active parents
only, so harm from a faulty standby counts as a violation.
