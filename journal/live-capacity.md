# Fitting 30,000 live radios on one machine

**Problem.** carrier.toml sends 1.15 million UDP packets a second between 30,402 nodes, and the
checker reads 550,000 pages a second. It must run on 32 cores with slack. All figures are `run`, on
32-vCPU EPYC (Zen 5) VMs. Each variant was run once. Four runs of the unchanged configuration were
81% to 86% busy, so smaller differences are noise.

## Profile

`perf record -a` during carrier-failover, as a share of the machine:

| | Kernel | Node and runtime | Device | libc, libm, vDSO |
|---|---|---|---|---|
| 120 radio hosts | 21.9% | 14.3% | 6.5% | 3.1% |
| 402 servers | 20.7% | 2.9% | 3.3% | about 2.5% |

The runner with the checker takes 2%, and 22% is idle. In an earlier profile, `sendmmsg` was 32% of
the machine, about 8.5 µs a packet, and `recvmmsg` 12%. No function exceeds 2%. The top entries are
the first accesses to each object (`udp4_lib_lookup2`, `fdget`, a three-element binary search),
which points to cache and TLB misses: a radio is touched every 62 ms, and 30,000 others come in
between. The VM has no hardware counters to confirm that. The kernel's 14 cores are the floor for
real sockets at this rate.

## Options

| Change, by itself | Result | Kept |
|---|---|---|
| None: servers poll every 4 ms, hosts wake every 4 ms | 81% to 86% busy | |
| Servers poll every 8 ms | 81% | |
| Servers poll every 16 ms | 72% | Yes, where many servers share a core |
| Hosts wake every 12 ms | 79%; `exchange_ratio` 0.9975 against 0.9987 | No |
| Processes pinned to four groups of 8 vCPUs | 83%, from 81% in the same run | No |
| Each process pinned to one vCPU, balanced by load | 77%, from 86% in the same run | No: a failover moves load between relays, and on a shared machine a pinned process cannot leave a busy core |

Three smaller changes were measured within one run at `radio_scale=0.54`, each enabled in half of
the 65 radio hosts, so that both halves saw the same noise:

| Change, by itself | Share of a core for each host | Kept |
|---|---|---|
| Transparent huge pages for the heap | 12.55% to 12.18% | No |
| Prefetching the node's models before the receive call | 12.49% to 12.24% | No |
| A shared flag that skips the system call on an empty general port | 12.45% to 12.28% | No |

Each saves about 1% of the machine. The guess had been 3% to 5% each. A first trial showed 12% for
huge pages, but the machine was at load average 100 and the hosts were starved, so it was discarded.

The longer poll interval costs failover time in principle. With it, the slowest re-lock of
carrier-failover is 0.32 s.

## Slack

| vCPUs | Server poll | `exchange_ratio` |
|---|---|---|
| 32 | 15.6 ms | 0.9988, with 24 to 25 cores in use |
| 24 | 4 ms | 0.957, void |
| 22 | 16 ms | 0.974, void |

A second machine ran 65 s of carrier on 24 vCPUs without overload, both with 0.2.0 and with the change
below: 19.8 and 19.5 cores, `exchange_ratio` 0.9999.

## Prefetching a node's working set

The simulator lists the memory that a node's next tick reads. The runtime now prefetches that list
before each poll. Each variant ran in 7 or 8 of the radio hosts of one storm, at `radio_scale=0.3` on
8 vCPUs:

| Variant | Median share of a core for each host | Kept |
|---|---|---|
| None | 12.7% | |
| Working set | 11.1% | Yes |
| Huge pages alone | 12.55% | No |
| Working set and the device's link models | 11.05% | No |
| All three | 10.96% | No |

Relay and radio daemons gain nothing (0.71% and 0.16% of a core, either way). Beside 0.2.0 on the same
8 vCPUs, the radios took 1.50 cores instead of 1.63.

**At full size the gain is within the noise.** Alternated 65 s runs on a quiet 32-vCPU machine took 22.3,
20.4 and 19.4 cores with 0.2.0, and 22.0, 21.5 and 20.9 with 07f1fd4, which has other changes too. So
0.2.0 alone spans 19 to 24 cores between machines and runs, and the rise from the 20 of ba62c51 is no
evidence of a regression.

## When radios get their own processes

The limit was 128 for each core. By the costs below, 4,096 radios at 128 Hz would then need about 70
cores, and crashing 4,000 radios of the full carrier would add 6 to its 24. The limit now follows an
estimate of the load.

| Node | Measured | Cost of an exchange in the estimate |
|---|---|---|
| Relay | 0.71% of a core at 32 Hz | 250 µs |
| Hosted radio, with its servers | 0.065% at 16 Hz | 45 µs |
| Radio daemon, above a hosted radio | 0.11 to 0.14% at 16 Hz | 90 µs |

| vCPUs | `radio_scale` of carrier | Processes | Cores in use |
|---|---|---|---|
| 32 | 0.1 (0.2.0, same plan) | 3,570 | 10.0 |
| 32 | 0.13 | 419 | 4.5 |
| 32 | 0.5 | 463 | 10.9 |
| 8 | 0.03 | 407 | 3.2 |
| 8 | 0.1 | 415 | 4.3 |
| 8 | 0.2 | 427 | 5.9 |

All passed. [live-overload.md](live-overload.md) covers the runs that did not.

## An arena for each radio

The lists of a node's working set depended on member order, so they left `src/`. In their place we tried one
arena for each hosted radio, on huge pages, through a replaced `operator new`, and prefetched all of it before each
tick. The guess was a saving of 25%. In two full-size runs of carrier, all hosts switched between the variants
each second, four times round, from 30 s on. Each figure is the mean number of cores of the radio hosts.

| Variant | Run 1 | Run 2 | Kept |
|---|---|---|---|
| Arena, no prefetch | 18.3 | 19.1 | No |
| Arena, prefetched | 18.3 | 19.1 | No |
| That, and hosts wake every 10 ms instead of 4 | 17.1 | 18.0 | The interval, as a sixth of a tick |
| That, and `SCHED_BATCH` for the hosts | 18.2 | 19.3 | No |
| That, and each host pinned to a vCPU | 17.9 | 19.2 | No |

The servers took 9 to 10 cores in all of them. Radios now replace lost exchanges, which was the objection to
the longer interval. Comparing variants between the hosts of one run failed: their costs differ by a factor of two
during start-up.

## Bundles

The kernel's 14 cores were called the floor for real sockets. They were the floor for one datagram for each packet. A radio host now has one socket,
and sends each server one [bundle](multi-host-lab.md) for each wake-up. A server sends each radio host one for each batch. Daemons on one host still
exchange a datagram for each packet. Hosted radios so no longer exercise the kernel's receive path, and their arrival times come from the link model alone.

| `run` of carrier, full size | Servers | Radios | Runner | Total cores |
|---|---|---|---|---|
| One quiet Zen 3 machine of 32 cores, first 60 s, 0.7.0 | 7.9 to 8.1 | 15.8 to 16.3 | 0.7 | 24.4, 25.1, 24.6 |
| The same, af30181, alternated with it | 5.5 to 5.9 | 11.2 to 12.4 | 0.7 to 0.8 | 19.1, 19.0, 17.4 |
| Six Zen 5 machines of 8 cores, 420 s, with 0.8 cores of gateways | 6.7 | 8.9 | 1.4 | 17.1 |

All six runs on one machine passed. The later commit locks sooner and carried 1.38 million packets a second against 0.94, so the gain of bundles by themselves is not known.
In the last 5 s its machine had 15.2 to 17.0 busy cores, four fifths of them in user space.

A profile of one Zen 4 host of that scenario, as shares of its busy time: the radios' node and runtime code 32%, the kernel for node processes 19%, the device 15%,
the servers' own code 8% and the runner 8%. No function exceeds 3.5%, and the first is the prefetch of a radio's arena. Shared memory instead of
the remaining sockets could save only part of the kernel's 19%, which includes the wake-ups.
