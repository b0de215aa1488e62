# What separates the daemon from the prototype

In the split topology a core served 1.84 to 1.98 times chronyd's clients. 2.0 is required, and a prototype had reached 2.4 to 2.7. The searches failed by
latency at 78 to 86% of the core, and [nobody knew why](exchange-cost.md#capacity). All figures are `run`, over veth with software timestamps, on two shared 32-vCPU virtual machines:
an otherwise idle EPYC with Linux 6.18, and a Xeon with Linux 7.3 that builds were saturating.

## Why a search fails at 80% of the core

We recorded every poll of 27 trials on the EPYC: its wall time, CPU time, request count and the age of its oldest request.

| Suspect | Finding |
|---|---|
| A stall in the daemon | None. The longest poll of a trial took 4 to 7 ms (once 10), and no poll started more than 0.6 ms late |
| A wave of renewals through UDP | None. They are 3 to 5% of the requests, also in a backlog |
| Reports with frames after a dropped frame | Never on |
| **The core's speed** | Within a trial, the thread's time for a request moves between about 3.2 and 5.1 µs, and stays high for 100 ms or more |

One failing trial of 7,500 clients, or 120,000 requests a second, in successive 25 ms:

| Requests served, thousands a second | 122 | 90 | 107 | 105 | 104 | 103 | 86 |
|---|---|---|---|---|---|---|---|
| The thread's µs for each | 4.1 | 5.3 | 4.9 | 5.2 | 5.2 | 5.3 | 6.0 |
| Share of the time inside a poll | 80% | 88% | 100% | 100% | 100% | 100% | 100% |
| Oldest request, ms | 4 | 7 | 11 | 14 | 17 | 21 | 25 |

So the core is full while it is slow, and then serves about 110,000 requests a second, or 6,900 clients. The 80% is a mean of slow and fast periods, and it omits
interrupts: a core that never idled showed 92 to 96%. chronyd has no latency limit, so its result follows its mean speed, and the relay's follows its worst 100 ms.
The ratio is therefore lowest on a host that is fast on average and slow at times. The cause of the slow periods is in the host, and we could not see it. A busy
sibling hyperthread would explain them, and so would a generator behind another L3 cache.

A backlog of 2 s is an overload, after which the relay keeps 90% of what it completed for up to 10 s. That is the likely cause of trials that end with a low latency and a lowered rate.

## Where the time goes

The virtual machines have no cycle counters, so cycles are time at the Xeon's 2.8 GHz. With 6,000 clients, an exchange took 7.7 µs there under `perf`.

| Part | Xeon | Cycles | EPYC |
|---|---|---|---|
| Sending a frame | 26% | 5,500 | |
| Taking its timestamp | 6% | 1,400 | |
| Reading the error queues, and the UDP sockets | 21% | 4,500 | |
| Renewals through UDP | 4% | 800 | |
| The thread's time in the kernel, which includes the above | 58% | 12,400 | 62% |
| The receive thread, with the filter | 13% | 2,900 | 27% |
| The daemon | 29% | 6,100 | 11% |

No function of the daemon has more than 1.7% of an exchange. The core computes, and waits only for its next poll. The typical reply takes 2.5 ms and the slowest 1% take
5.4 ms, which is the poll interval and the dither. The last ones wait in the backlog of a slow period.

**The limit** is the prototype, which has the same kernel path, but no clock, admission, dither, firewall check or validation. Beside the daemon on the Xeon, it took 4.6 to 5.0 µs against 5.5 to 6.0,
so the daemon is within 1.2 times the limit.

| What the prototype has | Worth |
|---|---|
| Almost no code of its own, and a simpler filter | 13% of the cost |
| No renewals through UDP, which apply the firewall within 2 s. Measured with a period of 185 s | 3 to 4% of the cost |
| A search that repeated each failed trial once | Not measured. One slow period decides a search of this benchmark |
| No CPU limit | Little: in this topology the core is full before the limit applies, see below |

## Each change by itself

`bench/capacity/compare_builds` runs the variants at once, and rotates them over the same cores every 50 ms. Two copies of one build differed by 8% while each generator had its own cores, and
by about 1% once they shared them. Only the sum of the relay's and the receive thread's time is meaningful: a longer system call moves time from the first to the second.
Each figure is the change of the cost of an exchange, as a mean of 3 to 12 windows.

| Change | Xeon | EPYC | Verdict |
|---|---|---|---|
| Prefetch the grantees of a batch of timestamps, index them without a division, and keep the next hop table at most half full | -0.8% | -0.6% | Ships. In `perf`, the daemon went from 31 to 24 for each 100 of the kernel, but between unlike loads |
| The last of those alone | 0% | | |
| An open-addressed replay table, for signed exchanges; with the first row | -2.5% | About -1.5% | Ships |
| Always request the frame with a timestamp, so that the kernel clones the packet | -1.4% | +1.6% | Reverted |
| Read timestamps through io_uring | -3.5% | | Rejected: it needs Linux 6.17, and Debian 12 has 6.1. So it would be a second path for timestamps that only the benchmark's hosts use |
| `sendmmsg` instead of the transmit ring | +1.9% | | |
| Name the protocol in `sendmsg`; a ring of 128 slots | -0.5%; 0% | +1.9% together | |
| Prefetch the request ring ahead of the filter | +0.5% | | |
| Batches of 16; of 64 | Not measured; +3% | +2%; not measured | |
| Huge pages for the heap | 0% | | |
| Link-time optimization of the files on the path | -0.7% | | |
| No dither, with a poll interval of 6 ms | -1.4% | | A backlog has no dither anyway |

The rejected variants are `io-uring-timestamps.patch` and `transmit-ring-options.patch` in `bench/alternatives/`. Wrong guesses: that a stall of ours caused the failures, and that cache misses which
take 6% on the saturated Xeon would matter on an idle host.

Not built:

- **One cache line for a client.** The three lookups of the grant table are 1.6% of an exchange on the EPYC, and 3 to 4% on the Xeon. Most of that is the bucket and the first line, which would stay.
- **Postponing renewals, or the reading of timestamps, in a backlog.** They could absorb about 12 and 7 ms of work. The failing trials had backlogs of 20 to 90 ms.
- **A software timestamp before the driver.** It would save about a sixth, but is not the exact transmit time, and a NIC's timestamps cannot use it.

## The CPU limit

The default is 90%. The meter counts the kernel's other work up to half of the thread's time. In the split topology that work appears as about three quarters of it, so a full core reads as 83%.
There, the overload rule lowers the rates, and not the limit. Raising the cap would charge a relay for more of other programs' system calls, and it would serve no more clients.

## Derived keys

`--authentication derived` gives each generated client the key that the relay derives for it. On the Xeon, with 4,000 clients, an exchange costs 2.4% more than with a shared key, and 26% more than without
a signature. The lookup of the key is that 2.4%. The replay table took twice as much, with either kind of key, which is why it changed.

## Capacity of 0.8.0

7e8de549 on the EPYC, at default settings with `--duration-s 3`. The trials of a relay and of its peer alternate. No reply was invalid. The split searches and those of one and four workers each had the machine to
themselves, in three rounds. The three runs of each other row ran side by side on six cores each, while 0.7.0 and `degradation` ran on the other cores.

| Figure | This version | Beside | Each run's ratio | Ratio of the medians | Required; goal |
|---|---|---|---|---|---|
| Split, chronyd | 8,125; 9,250; 8,000 | 3,656; 4,312; 4,687 | 2.22; 2.15; 1.71 | **1.88** | 2.0, missed; 2.5 |
| Plain veth, chronyd | 9,500; 10,000; 8,375 | 5,156; 5,437; 5,437 | 1.84; 1.84; 1.54 | 1.75 | 1.7; 2.1 |
| Standard clients, ptp4l at any latency | 3,875; 4,125; 3,875 | 1,937; 2,093; 2,093 | 2.00; 1.97; 1.85 | 1.85 | 1.8; 2.3 |
| Derived keys, 0.7.0 with a shared key | 7,375; 7,125; 7,875 | 4,500; 3,937; 4,625 | 1.64; 1.81; 1.70 | 1.64 | 1.5; 2 |
| Four workers, one | 33,000; 32,500; out of time | 9,500; 10,250; 10,500 | 3.47; 3.17 | **3.2** | 3.3, missed; 3.8 |
| The slowest of 30,000 radios, Hz | 4.70; 4.25; 4.73 | | | | 2; 5 |
| `synctree_read`, `clock_gettime`, ns on the loaded Xeon | 103; 100; 100 | 29.3; 29.6; 29.4 | | 3.4 | 5; 2.5 |

0.7.0 served 4,187, 4,750 and 4,500 clients split; 4,875, 5,750 and 5,375 on plain veth; and 2,687, 2,687 and 2,312 standard clients.

- The median of the split runs' own ratios is 2.15, but the earlier records divide the medians, and so does this one. One more search, with the clone and on another such host, gave 7,750 against 4,031, or 1.92.
- The last split trials that passed cost 5.4 to 5.9 µs an exchange. The next ones failed by latency, with 12 to 33 ms.
- 0.7.0 ran with `max_clients = 65536`. The earlier signed figure of 4,062 in every run was its default limit of 4,096, which overstated the ratio.
- The earlier 3.6 for four workers divided by a one-worker search that shared the machine. Alone, one worker serves more, and four fail when any one of their cores is slow.
- Among the 30,000, real daemons locked in 4.6 to 6.5 s, against 2 s earlier, and most ran at 2.0 to 2.6 Hz, a few at 8 to 10. We did not trace the slower lock. None of 21,000 reads was outside its bound.
- `overload --clients 12000` at the default 90%, three runs on the loaded Xeon: no lost lock and no invalid reply in 15 trials. Only standard clients lost grants: one trial cancelled 428 of 12,000, and one admitted 7,911.
- Plain `./run bench capacity` took 15 minutes on the loaded Xeon, and ended with every documented key.

What stands in the way of twice chronyd on every host: the daemon's own code is 11% of an exchange on the EPYC, with no large part, and a slow period raises the cost by a third or more.
