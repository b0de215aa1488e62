# Figures of release 0.7.0 and earlier

The manual's figures for accuracy, faults and capacity as they stood before the present ones were measured. They are the baseline for this release's decisions.
Commissioned links have 50 ns of slack unless a figure states another.

## Accuracy beside the peers

`./run bench accuracy` (`run`), with seeds 100001 to 100010 divided among three machines of 8 vCPUs: the radio of
chain-9. The peers' tuned settings are in `bench/accuracy/`.

| Program | Worst error |
|---|---|
| synctree | 384 ns |
| chrony 4.3 | 1,768 ns |
| ptp4l 3.1.1 | 1.8 ms |

The ratio to the best peer is 0.14 to 0.22, with a median of 0.17. synctree has no violation, and its lowest
`locked_ratio` is 0.994.

### Heavy load

The [benchmark's G.8261 cases](../bench/README.md#accuracy) have FIFO switches and a TCXO.
The peers keep the settings that were tuned on chain-9. Errors are the worst of all seeds, in ns.

| Case | Ten switches: synctree | chrony | ptp4l | Over the best peer, median | Five switches: synctree | `locked_ratio` |
|---|---|---|---|---|---|---|
| 12 | 251 | 13,805 | 74,036 | 0.02 | 147 | 1 |
| 13 | 2,201 | 22,155 | 83,607 | 0.04 | 148 | 1 |
| 14 | 1,742 | 6,700 | 56,566 | 0.15 | 129 | 1 |

- Ten switches: the same `run`. At 80% load, one packet in ten million passes unqueued, so the bound is far above
  the default budget. The estimate then [relies on `min_round_trip_ns`](../docs/error-bound.md#the-estimate), which is
  declared 50 ns low here, and which the peers are not told.
- Five switches: `simulate`, the same seeds, at the 5 µs budget, with cases 13 and 14 scaled to two hours.
  That is the most switches at which the fastest 0.25% of the packets of 200 s give a two-way error
  below 1,100 ns, G.8271.2's network limit as recalled without its text.

## Accuracy at scale

| Figure | carrier-failover, `run` | carrier, `simulate`, seeds 100001-100010 | chain-9, `simulate`, worst of seeds 100001-100020 |
|---|---|---|---|
| Violations | 0 | 0 | 0 |
| `max_abs_error_ns` | 133 | 108 to 132, median 121 | 360 |
| `bound_p99_ns` | 1,005 | 982 to 1,002 | 4,755 |
| `locked_ratio` | 1 | 1 | 0.993; the mean is 0.9992 |
| `usable_ratio`, `transmit_ratio` | 1 | 1 | |
| `max_frequency_error_ppb` | 10.4 | 5 to 11 | |

The live run has 30,000 radios. Its `exchange_ratio` is 0.9999,
because radios replace lost exchanges.

On those seeds of carrier, the drawn asymmetries and the grandmaster's offset alone give 101 to 115 ns.

The gain for a grandmaster's 1 ppb wobble, with periods of 10 to 1,000 s, is at most 0.05 dB after
one, two or three hops on four link classes (`bench/accuracy/wobble_gain.py`, `simulate`). The microwave and shared
links need `--measured-s 60000` for that; at the default, their noise gives up to 0.12 dB. The gain can be
higher in a link's first 20 minutes. A TCXO directly below a grandmaster is
[not always damped](../docs/error-bound.md#the-estimate).

## Fusion

`simulate`, seed 100001, `--set radio_scale=0.02` (768 radios); carrier also has `--duration-s 260`. Errors are in ns.

| Scenario | Worst and RMS error, active parent only | With [fusion](../docs/architecture.md#fusion) |
|---|---|---|
| carrier | 218, 61 | 113, 34 |
| carrier, with ±60 of each access link's ±80 ns as `shared_asymmetry_ns` | 181, 53 | 114, 40 |

carrier-surveyed at `radio_scale=0.01` has a worst error of 113 ns and a `bound_p99_ns` of 1,167 (`simulate`, seeds 100001-100010).

## Terms of the bound

`simulate`, seed 100001, in ns. The first four terms are declared limits, summed along the active parents.
The remainder is queueing, drift and the estimate's distance from the middle of the set, less what the
standbys' sets and the spread of timestamp errors take back.

```sh
synctree-lab simulate scenarios/cold-front.toml --trace '*' --output DIR
bench/accuracy/bound_terms.py scenarios/cold-front.toml DIR/trace.csv
```

On carrier (the run above), the declared limits are the whole bound:

| Depth | Grandmaster | Asymmetry | Timestamps | Floor slack | Remainder p50, p99 | Bound p50, p99 |
|---|---|---|---|---|---|---|
| 1 | 40 | 30 | 42 | 25 | 1, 10 | 138, 147 |
| 2 | 40 | 60 | 84 | 50 | -13, 24 | 221, 258 |
| 3 | 40 | 90 | 126 | 75 | -26, 7 | 305, 338 |
| 4 | 40 | 124 | 168 | 100 | -37, 26 | 392, 484 |
| 5 | 40 | 162 | 210 | 125 | -47, 18 | 484, 575 |
| 6 | 40 | 199 | 252 | 150 | -56, 12 | 581, 675 |
| 7 | 40 | 234 | 294 | 175 | -72, 1 | 667, 763 |
| 8 | 40 | 269 | 336 | 200 | -89, -5 | 751, 857 |
| 9, radio | 40 | 370 | 378 | 225 | -93, 14 | 918, 1,029 |

cold-front is the hard case: eight microwave hops in rain, between TCXOs that cool by 1 °C a minute.
At 50 ns of slack, every link [rises to 128 Hz](../docs/architecture.md#rates). The radio is then always usable, and its `transmit_ratio` is 0.94 over ten seeds.

## The oracle

On 10,000 random proven links in virtual time, the node's interval always contained that of the
[oracle](../lab/checker/README.md#the-oracle).

| | Median | p90 | p99 | Maximum |
|---|---|---|---|---|
| Width over the oracle's | 1.002 | 1.19 | 7.3 | 14,707 |

The node does not reapply `max_offset_ppb` as its set ages, so the ratio is large where drift could
otherwise carry the rate past that limit.

```sh
SYNCTREE_TRIAL_COUNT=10000 build/test-bin/oracle_test --gtest_filter='LinkBoundTest.*'
```

## Faults

| Scenario, 30,000 radios | Mode | Violations | Worst error | Slowest re-lock |
|---|---|---|---|---|
| carrier-failover, three runs of a development build of 0.7.0 | `run` | 0 | 129 ns | 0.34, 1.9 and 2.7 s |
| carrier-failover, 0.7.0 with `--set radio_scale=0.7` | `run` | 0 | 121 ns; `max_failover_shift_ns` 72 | 2.63 s |
| carrier-failover, seeds 100001-100003 | `simulate` | 0 | 131 ns; 79 | 0.35 s |
| carrier-chaos, a development build of 0.5.0 | `run` | 0 | 686 ns | 3.2 s |
| carrier-chaos, release 0.7.0 with `--set radio_scale=0.7` | `run` | 0 | 5,691 ns, in holdover [after a pause](bugs/pause-reported-as-oscillator-jump.md) | 8.2 s |
| storm | `run` | 0 | 754 ns | 4.8 s |
| carrier-chaos, seeds 100001-100002 | `simulate` | 0 | 218 ns | 2.8 s |
| storm, seeds 100001-100003 | `simulate` | 0 | 631 ns | 3.7 s |

In the live storm, every grantee keeps at least 97% of its rate in any 5 s.

`bench/sweep/chain_restarts.py --first-seed 27200` restarts one relay of chain-9 in each of 600 runs:

| Links | Restarts that take over 30 s to lock | Median of each 200 | Slowest | Runs that the oracle finds avoidable |
|---|---|---|---|---|
| Commissioned | 7 | 7 to 9 s | 61 s | 1 |
| `--surveyed` | 44 | 12 to 15 s | 54 s | 6 |

| `sweep --no-operations` | Schedules | Unsafe | `relock` misses; avoidable | `availability` misses; avoidable |
|---|---|---|---|---|
| 0.6.0, `--seed 550001` | 1,000,000 | 2, both fixed since | 26,267; 10,329 | 64,443; 8,067 |
| A development build of 0.7.0, `--seed 910001` | 4,000 | 0 | 122; 55 | 265; 39 |

### Broken limits

`synctree-lab sweep --no-operations --broken-limits`, 16,000 schedules in each column. Both releases ran the same
`--basic-keys` schedules (`--seed 660003 --first-index 8000`).

| Schedules that violate | All keys, `--seed 550002` | `--basic-keys` | Release 0.4.0 |
|---|---|---|---|
| `accuracy`; [detectable](../lab/checker/README.md#detectability) | 562; 189 | 592; 213 | 638 |
| That, with a false asymmetry or reference error alone | | 360 | 359 |
| `bound`; detectable | 1,743; 675 | 2,005; 784 | 1,925 |
| `traceability` | 372 | 377 | 350 |
| `slew` | 20 | 27 | 7 |
| `relock` | 1,158 | 1,509 | 794 |
| `recovery`; detectable | 11; 9 | 11; 10 | Not checked |
| `monotonic`, `loop` or `early_service` | 0 | 0 | 0 |

The first two columns are of release 0.6.0. With [rules 9 to 11](../docs/error-bound.md#when-a-limit-breaks), and the present, narrower excuses, 2,000
schedules of `--seed 88201` give 199 `bound` violations (74 detectable), 65 of `accuracy` (21), 3 of `recovery` (1), 162 of `relock` and none of `slew`.

### Separate machines

The [independent check](../tests/independent/README.md) (`run`): the daemon on software timestamps through
tunnels, 400 relays 8 deep, with kills, pauses, partitions and power cuts.

On 24 machines of 4 vCPUs, with 3,000 radio processes for 320 s, 20.8 million reads have no violation. The slowest
radio re-lock takes 4.8 s. The machines' round trips of milliseconds set a phase budget of 20 ms, and no path limit is declared.

## Capacity of the UDP path

| Server and settings | Client type | Clients | Over chronyd, or over ptp4l for standard clients |
|---|---|---|---|
| `synctreed`, `max_cpu_percent = 90` | synctree | 5,000 (4,750 to 5,375) | 1.03 (0.98 to 1.11) |
| | Standard | 2,500 (2,437 to 2,562) | 1.33 (1.24 to 1.39) |
| `max_cpu_percent = 100` | synctree | 5,500 (5,125 to 5,750) | 1.22 (0.96 to 1.25) |
| | Standard | 2,750 (2,375 to 2,812) | 1.47 (1.27 to 1.53) |
| chronyd 4.3, the best peer | Interleaved NTP | 4,687 (4,500 to 5,343) | |
| ptp4l 3.1.1 | Standard | 1,875 (1,843 to 1,968) | |
| ptp4u | SPTP | 2,500 (2,437 to 2,687) | |
| | Standard | 1,343 (1,281 to 1,500) | |

The generated
clients send periodically; standard clients with random intervals, such as ptp4l's, cost more.

`synctree-lab run scenarios/nic-timestamp-share.toml --set radio_scale=4.325`: radios of a relay at depth 3 with 1,667
transmit timestamps a second, on commissioned links. No run had a violation.

| Radios | `all_locked_s` | `locked_ratio` | `usable_ratio` | `bound_p99_ns` | Worst error, ns |
|---|---|---|---|---|---|
| 1,730 | 35 (29 to 36) | At least 0.99996 | 0.9957 (0.9945 to 0.9970) | 1,316 (1,282 to 1,354) | 148 (128 to 164) |

| Other cost (`run`) | Figure | Command |
|---|---|---|
| One relay on 2 whole cores | 10,000 (7,875 to 12,000) synctree or 5,000 (4,375 to 8,000) standard clients | `./run bench capacity relay --cores 2` |
| One whole core with AES128 (three runs) or SHA256-128 (two) | 4,250 (3,562 to 4,500) synctree or 2,125 (1,718 to 2,625) standard clients | `./run bench capacity relay --authentication NAME` |
| One whole core with one transmit timestamp slot, which veth frees at once | At least 3,500 synctree clients (one 2 s trial), or 2,812 (2,187 to 3,000) standard clients | `./run bench capacity relay --timestamp-slots 1` |
| Relay memory for each of 4,000 clients, buffers included | 290 B; 352 B with raw frames, without the rings | `./run bench capacity footprint` |
| Radio daemon with two parents | 0.42% (0.36 to 0.62%) of a core, 0.84 MiB. Its wake-ups and system calls alone take 0.25% (0.18 to 0.39%) | `./run bench footprint` |
| `synctree_read` and the other calls | [Reader API](../docs/reader-api.md#cost-of-each-call) | `reader_benchmark` |

### Simulation speed

`synctree-lab simulate scenarios/carrier.toml`, all 420 s with set-up and reports, on 32 vCPUs of EPYC family 25.
Three alternating runs:

| Build | Seconds | Times real time | Peak memory |
|---|---|---|---|
| 0.6.0 | 75.5, 79.6 and 81.8 | 5.1 to 5.6 | 1.8 GiB |
| 0.5.0 | 97.6, 103.1 and 104.2 | 4.0 to 4.3 | 1.3 GiB |

`simulate` restarts itself with transparent huge pages, unless `GLIBC_TUNABLES` is set. A development build of 0.5.0
had no violation with `--set radio_scale=10`. On 8 vCPUs that took 10.5 times the time and 9.8 times the memory.

## The fleet's predictions

The predictions are of release 0.7.0: `plan` of each scenario's `bench/fleet/make_inventory.py`, with the scenario as `--classes`,
then `synctree-lab simulate DIR/scenario.toml --set seed=N --trace RADIO`, from seed 1.

| The plan's scenario (`simulate`) | Seeds | Traced radios | Interval | Predicted bound over each radio's widest |
|---|---|---|---|---|
| carrier at `radio_scale = 0.01` | 1 | 41 | 180 to 300 s | 1.34 to 1.64 |
| chain-9 | 8 | 1 | 180 to 300 s | 1.14 to 1.42 |
| slotted-links | 8 | 24 | 180 to 210 s | 1.81 to 4.36 |
| software-timestamps, during start-up | 4 | 8 | 180 to 300 s | 0.54 to 0.93 |
| software-timestamps, with `--duration-s 800` | 4 | 8 | 400 to 800 s | 1.08 to 1.13 |

`./run bench fleet slack` (`simulate`, two seeds): after 15 minutes, the surveys of carrier's 2,775 links at
`radio_scale = 0.01` are below the true round trips by a median of 81 ns, at least 49 ns and at most 208 ns.

## Beside the peers, and without GNSS

`./run bench accuracy` (`run`), worst error of ten seeds:

| Case | synctree | chrony 4.3 | ptp4l 3.1.1 |
|---|---|---|---|
| chain-9 | 384 ns | 1,768 ns | 1.8 ms |
| G.8261 case 12, ten FIFO switches | 251 ns | 13.8 µs | 74 µs |
| Case 13 | 2,201 ns | 22.2 µs | 84 µs |
| Case 14 | 1,742 ns | 6.7 µs | 57 µs |

| `simulate` | `usable_ratio` | Worst error | Bound p99 |
|---|---|---|---|
| gnss-loss, 4.4 hours | 0.99996 | 247 ns | 1,444 ns |
| carrier-gnss-loss at `radio_scale=0.01`, 1.5 hours | 0.9995 | 230 ns | 1,362 ns |
| assisted-day | 1 | 94 ns | 615 ns |
