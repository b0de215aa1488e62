# The baseline, and the comparison with it

The baseline is `dc78cd65af105b0158402f59d6d901a394e90e9d`. Its figures from `simulate`, seed 1,
at full size, with no violation:

| Scenario | Worst error, ns | Bound p50 / p99, ns | Worst frequency error, ppb | All locked, s | Slowest re-lock, s |
|---|---|---|---|---|---|
| carrier | 685 | 738 / 1,163 | 38.4 | 46.1 | none |
| carrier-failover | 685 | 738 / 1,163 | 38.4 | 46.1 | 0.54 |
| chain-9 | 430 | 2,883 / 4,147 | 22.4 | 633.9 | none |

## Method

Unless a section says otherwise:

Both commits were built with `./run build` on an otherwise idle 32-vCPU AMD EPYC VM with 128 GiB,
and run alternately, baseline first, three times, with no warm-up. Each repeat has a new seed, the
same for both commits. A cell lists the three repeats in order; no run was discarded. Main advanced
during the measurements, so each section names its commit. Each commit is judged by its own checker,
and the checker changed between them. In particular, `5843984` changed where a re-lock ends, so a
difference in re-lock time is not necessarily the product's.

## carrier, `simulate`, 30,000 radios

Main is `4bf9a88`. Seeds 7101, 7102 and 7103.

```sh
/usr/bin/time -v build/bin/synctree-lab simulate scenarios/carrier.toml --seed 7101 --output out
```

| | Baseline | Main |
|---|---|---|
| Violations | 0, 0, 0 | 0, 0, 0 |
| Wall time for 420 s, s | 172.6, 106.9, 107.1 | 114.5, 105.2, 108.5 |
| Speed over real time | 2.4, 3.9, 3.9 | 3.7, 4.0, 3.9 |
| Peak memory, MiB | 876, 879, 880 | 952, 959, 951 |
| Worst error, ns | 398, 231, 389 | 284, 236, 223 |
| RMS error, ns | 62.6, 66.2, 61.8 | 63.4, 66.3, 60.4 |
| Bound p99, ns | 1183, 1171, 1169 | 1152, 1140, 1140 |
| Worst frequency error, ppb | 40.7, 23.6, 31.4 | 12.5, 13.6, 13.0 |
| All locked, s | 50.3, 47.7, 51.9 | 51.1, 46.7, 49.8 |

In the baseline's first run the vCPUs waited 399 s for the host, against at most 4 s in the others.
That run shows what a contended host costs, not a difference between the commits.

## Faults, `simulate`, `radio_scale=0.2`

Main is `63ebf2a`. Seeds 7201, 7202 and 7203.

```sh
for name in carrier-failover carrier-chaos; do
  /usr/bin/time -v build/bin/synctree-lab simulate "scenarios/$name.toml" --set radio_scale=0.2 \
    --seed 7201 --output "out/$name"
done
```

| carrier-failover | Baseline | Main |
|---|---|---|
| Violations | 0, 0, 0 | 0, 0, 0 |
| Worst error, ns | 220, 247, 260 | 224, 256, 242 |
| Bound p99, ns | 1160, 1182, 1166 | 1134, 1157, 1135 |
| Worst frequency error, ppb | 14.6, 20.6, 34.2 | 14.0, 16.1, 11.1 |
| Slowest re-lock, s | 0.54, 0.53, 0.53 | 0.32, 0.32, 0.32 |
| All locked, s | 40.6, 50.6, 45.3 | 45.8, 59.1, 42.3 |
| Wall time, s | 25.9, 20.7, 18.7 | 22.3, 18.4, 17.6 |
| Peak memory, MiB | 215, 216, 215 | 236, 236, 237 |

| carrier-chaos | Baseline | Main |
|---|---|---|
| Violations | 0, 0, 0 | 0, 0, 0 |
| Worst error, ns | 678, 592, 329 | 285, 247, 250 |
| Bound p99, ns | 2028, 1989, 2020 | 2001, 2049, 2051 |
| Worst frequency error, ppb | 40.1, 40.4, 35.3 | 16.9, 25.8, 21.4 |
| Slowest re-lock, s | 5.9, 10.6, 4.0 | 5.2, 10.6, 4.7 |
| `usable_ratio` | 0.917, 0.922, 0.918 | 0.918, 0.914, 0.912 |
| Most parent changes of one node | 11, 10, 10 | 11, 12, 12 |
| Wall time, s | 28.3, 22.7, 22.2 | 37.3, 22.9, 22.8 |

The host was contended in the first repeat (23 s and 29 s of vCPU wait).

## chain-9, `simulate`

Main is `63ebf2a`. A run takes 1.2 s, so each repeat has 32 seeds, from 720100, 720200 and 720300.

```sh
seq 720100 720131 | xargs -P32 -I@ build/bin/synctree-lab simulate scenarios/chain-9.toml \
  --seed @ --quiet --output out/@
```

| | Baseline | Main |
|---|---|---|
| Seeds with a violation, all of them `relock` | 2, 2, 3 | 1, 0, 0 |
| Worst error, median seed, ns | 472, 477, 451 | 294, 278, 281 |
| Worst error, worst seed, ns | 690, 855, 790 | 458, 446, 438 |
| Bound p99, median seed, ns | 4159, 4183, 4065 | 3695, 3657, 3631 |
| Worst frequency error, worst seed, ppb | 32.7, 34.9, 43.3 | 30.1, 37.1, 35.6 |
| All locked, median seed, s | 675, 688, 666 | 742, 760, 736 |
| All locked, worst seed, s | 843, 816, 819 | 891, 860, 840 |

Main fails seed 720124. The baseline fails 720111, 720112, 720216, 720227, 720301, 720312 and
720327. Seeds 7101 to 7103 had shown one failure of the baseline (7103) and none of `4bf9a88`:
three seeds were too few.

## Relay cost, reader and radio footprint

Main is `4bd182a`. These are real processes. The relay has one core, over veth. Save this script as
`bench/capacity/trial.py`:

```python
import testbed

testbed.WARMUP_S = 5
testbed.enter_namespace()
no_cpu_limit = {"max_cpu_percent": 100}  # {} on the baseline, which lacks the setting
short = ["--short-exchange"]
cases = ((4000, short, no_cpu_limit), (2000, [], no_cpu_limit), (10000, short, {}))
with testbed.create_testbed(1) as network:
    for client_count, options, settings in cases:
        with network.start_relay(**settings) as relay:
            idle_bytes = testbed.read_private_memory_bytes(relay)
            result = network.run_load(relay, client_count, "--duration-s=6", *options)
            print(result, testbed.read_private_memory_bytes(relay) - idle_bytes)
```

```sh
cmake -B build -DSYNCTREE_BUILD_TESTS=ON
cmake --build build --target synctree-load reader_benchmark
export SYNCTREE_BUILD_DIRECTORY="$PWD/build"
taskset -c 0-3 bench/footprint/run &
taskset -c 16-31 python3 bench/capacity/trial.py
taskset -c 20 "$(find build -type f -name reader_benchmark)"
wait
```

| Case | Figure | Baseline | Main |
|---|---|---|---|
| 4,000 synctree clients | CPU time per exchange, µs | 8.95, 8.05, 9.60 | 8.42, 8.22, 10.54 |
| | Latency p99, ms | 4.1, 4.0, 4.2 | 4.2, 4.0, 4.2 |
| | Memory per client, bytes | 288, 288, 288 | 271, 272, 271 |
| 2,000 standard clients | CPU time per exchange, µs | 21.8, 19.3, 21.8 | 18.7, 17.1, 20.8 |
| | Latency p99, ms | 3.8, 3.7, 4.1 | 4.6, 4.5, 4.7 |
| 10,000 synctree clients (overload) | Granted | 10000, 10000, 10000 | 5499, 6574, 5721 |
| | Complete exchanges of the grantees | 0.68, 0.68, 0.55 | 1.0000, 0.9997, 1.0000 |
| | Latency p99, ms | 78, 76, 84 | 17, 18, 17 |
| | Share of the core | 1.00, 1.00, 1.00 | 0.86, 0.84, 0.77 |
| `synctree_read` | CLOCK_MONOTONIC_RAW, ns | 43.2, 43.1, 50.2 | 43.1, 43.1, 43.5 |
| | CLOCK_REALTIME, ns | 44.5, 43.2, 66.2 | 44.0, 45.3, 44.1 |
| Radio daemon | Core, median of three 20 s samples, % | 0.17, 0.17, 0.20 | 0.19, 0.16, 0.20 |
| | Private memory, KiB | 884, 848, 864 | 872, 860, 876 |

Both commits meet the capacity criterion in the first two cases. In the overload case main's
latency is still above the criterion's 10 ms. `ce93264` later lowered the default `max_cpu_percent`
to 75.

## carrier, `run`, `radio_scale=0.1`

Main is `930f0a5`. Each of the 3,570 nodes is a process. Each column is a single run. The last one
has the scenario's own duration and warm-up, and seed 7302.

```sh
build/bin/synctree-lab run scenarios/carrier.toml --set radio_scale=0.1 --duration-s 150 \
  --set warmup_s=100 --seed 7301 --output out
```

| | Baseline, 150 s | Main, 150 s | Main, 420 s |
|---|---|---|---|
| Violations | 0 | 0 | 0 |
| Worst error, ns | 232 | 202 | 250 |
| Bound p99, ns | 1290 | 1273 | 1146 |
| Worst frequency error, ppb | 18.3 | 20.4 | 8.9 |
| `locked_ratio` | 1 | 1 | 1 |
| `exchange_ratio` | 0.9989 | 0.9989 | 0.9990 |
| All locked, s | 47.1 | 50.4 | 51.1 |
| Cores used by the servers | 5.3 | 2.5 | 2.6 |
| Cores used by the radios | 3.8 | 3.8 | 3.7 |

The servers' saving is probably the lab's [longer poll interval](live-capacity.md), and not a
cheaper daemon.

## Ten times the radios, `simulate`, main only

Main is `5e8b8a3`. Each row is a single run, with no violation.

```sh
/usr/bin/time -v build/bin/synctree-lab simulate scenarios/carrier.toml --set radio_scale=10 \
  --duration-s 80 --set warmup_s=70 --seed 7401 --output out
```

| Radios | Duration, s | Seed | Wall time, s | CPU time, s | Peak memory, MiB | Worst error, ns | All locked, s |
|---|---|---|---|---|---|---|---|
| 30,000 | 80 | 7401 | 24.0 | 528 | 965 | 182 | 49.1 |
| 300,000 | 80 | 7401 | 143.4 | 3,569 | 9,346 | 194 | 52.2 |
| 30,000 | 420 | 7402 | 93.2 | 2,475 | 974 | 225 | 45.2 |

Ten times the radios took 6.0 times the time and 9.7 times the memory. The first run had 38 s of
vCPU wait, which lowers that ratio: against the last row's speed it is 8.1. The short runs have only
10 s after the warm-up, so their worst error understates that of a full run.

## Where main is worse, equal and better

Worse:

- The simulator's peak memory is 8% to 11% higher.
- The first lock of chain-9 takes 10% longer, about 70 s. In the carrier scenarios the last node
  locked later on four of seven seeds, by up to 8.5 s.
- On two of three carrier-chaos seeds, `usable_ratio` is 0.006 to 0.008 lower, the bound's p99 is
  up to 3% wider, and a node changes its parent 12 times instead of 10.
- Standard clients' p99 latency is 0.6 to 0.8 ms higher.

Equal within the spread: the CPU time of a synctree client's exchange, the reader, the radio's
footprint, carrier's RMS error, carrier-failover's worst error and carrier-chaos's slowest re-lock.
Simulation speed was also equal, at 3.9 times real time. The 4.5 times of `5e8b8a3` is one run with
no baseline run beside it. Both exceed the required 3 times and miss the goal of 10.

Better: the median worst error is 39% lower in carrier and chain-9, and 58% lower in carrier-chaos.
Carrier's median worst frequency error is 59% lower. A standard exchange costs 5% to 15% less CPU
time. An overloaded relay denies clients instead of losing a third or more of its exchanges.
Chain-9 violates `relock` on 1 seed of 96 instead of 7, which is still a broken promise.
