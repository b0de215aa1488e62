# Estimator alternatives and the accuracy roofline

**Problem.** Which estimator gives the lowest worst error under one-way bursts, and how should links
be combined over a tree?

All figures are `simulate`, on a shared 32-core EPYC VM. `bench/alternatives/estimation` runs each
method on the lab's models and adds the links' errors along the tree, without the protocol or the
published clock. All links start at once.

    estimation_alternatives scenarios/chain-9.toml --set seed=101 --method M --topology T
    estimation_alternatives scenarios/carrier.toml --set seed=101 --count 3 --set radio_scale=0.03 ...

The alternatives get every advantage. The two servos start at the true phase and rate, and are tuned
for each network by a grid search on other seeds. The polygon is told the true round trip. The
one-sided filter is the product, with one set of defaults.

## Methods

| Method | chain-9, 10 seeds: worst / RMS / bound p99 (ns) | carrier, 3 seeds (ns) | CPU per exchange (ns) |
|---|---|---|---|
| Constant asymmetry alone | 0 | 216 / 63 | |
| Minimum filter and PI | 13,855 / 704 / none | 4,588 / 76 / none | 6-10 |
| Gated Kalman filter | 1,017 / 297 / none | 301 / 83 / none | 13-15 |
| Polygon midpoint, floor known | 1,900 / 384 / 2,687 | 377 / 75 / 883 | 35-113 |
| **One-sided filter and polygon, floor learned** | **459 / 84 / 4,474** | **246 / 66 / 1,136** | 433-461 |

Settings for chain-9 and carrier: `--window-s` 48 and 16 with `--gain 0.9`; `--gate-ns` 30000 and
3000 with `--random-walk-ratio 0.5`.

The minimum filter reached 1,258 and 277 ns on its tuning seeds. It does not carry over: one burst
that fills a window gives an error of microseconds.

**Lock time.** The servos have no bound, so they cannot claim lock. For the other two, the floor sets
the time, not the estimate. One access link reaches a 3 µs bound in 1.7 s with the floor known and
4.9 s with it learned (means of 1,000 trials; worst 15 and 21 s). A chain-9 link needs 38 s.

## Combining links

| Topology | chain-9: worst / RMS / bound p99 | carrier |
|---|---|---|
| **Raw-oscillator composition** | 459 / 84 / 4,474 | 246 / 66 / 1,136 |
| Cascaded one-sided filters | 525 / 137 / 25,948 | 327 / 67 / 5,435 |
| Cascaded Kalman filters | 1,849 / 458 | |
| Cascaded PI servos | 27,297 / 3,208 | |
| Parent with the lowest bound | | 209 / 67 / 1,046 |
| Mean of the active and standby paths | | 107 / 28 / 981 |

- Cascading costs little accuracy with a good filter. It loses on the bound, because a child must
  allow for its parent's 100 ppb slews as wander.
- Choosing by bound avoids microwave hops. It gains 8% of the bound and nothing in RMS.
- Fusing paths halves the error, because it averages asymmetries, and is the only way below the
  roofline. It is not in the product: every standby edge would steer, so the loop rule, the lease
  and fault isolation would have to cover all of them, and a node would no longer trace to one
  grandmaster.

Our first cascade model judged a child against its parent's clock. It showed itself by an RMS below
that of the asymmetry alone.

## Roofline

- **carrier error.** Asymmetry gives 63 of the 66 ns RMS. A link adds 1.7 ns RMS on fibre, 2.3 on
  access and 9.3 on microwave. Nothing is left to gain in the filter.
- **carrier bound.** Calculated for a radio below d fibre hops: 40 + d × (30 + 42) + (100 + 42), so
  254 ns at d = 1 and 758 at d = 8. With bursts and a known floor, p99 is 883 ns around the interval's
  midpoint. We publish the bound around the better estimate and learn the floor, which gives about
  1,120. A p99 of 900 would need both given up.
- **chain-9 error.** Near-floor packets are the limit. In T seconds the lowest packet is on average
  625 / T ns above the floor upstream and 1,250 / T downstream, and the oscillators allow T of about
  20 s. That is some 30 ns a hop; we measure 26 ns for a relay and 46 ns for the radio, adding in
  quadrature with depth.

## Wobble gain

`bench/accuracy/wobble_gain.py` runs the whole product on three fibre hops, with a 1 ppb wobble of
the grandmaster.

| Period (s) | First hop (dB) | Second | Third |
|---|---|---|---|
| 10 | -30.57 | -3.49 | -2.57 |
| 30 | +0.01 | +0.05 | 0.00 |
| 100 | **+2.27** | +0.02 | -0.04 |
| 300 | **+0.39** | 0.00 | -0.01 |
| 1,000 | +0.06 | 0.00 | 0.00 |

Composition keeps every later hop within 0.1 dB. The first hop misses that: a loop that learns
frequency has peaking. It amounts to 5 ns and does not accumulate. A relay's own wobble reaches its
children at -13 dB or less.

We tried damping links to a grandmaster with 5 ppb of fixed white noise. The peak fell to +0.37 dB,
still a miss, and the relay's rejection of its own wobble fell from 27 to 10 dB at 300 s. We reverted it.
[wobble-gain.md](wobble-gain.md) has the later solution.
