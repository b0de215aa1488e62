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

## A void run with 3,570 processes

`run` of carrier with `radio_scale=0.1` at 7193b96 was void. From about 200 s on the machine was
overloaded: the host delayed 21% of the packets, and the checker fell 6.7 s behind and missed 5,363
updates. It reported `bound`, `accuracy`, `traceability` and `relock` violations, with errors up to
1.4 ms. The nodes averaged 11 of 32 cores, so contention on the host is likely, but it was not
measured. Whether the errors were real, or came from the late sampling, is not known.

A 62 s run just afterwards passed, on about 8 cores. The full length was not repeated. The full-size
runs of that commit passed on 24 cores; ba62c51 needed 20, but the two were not alternated.
