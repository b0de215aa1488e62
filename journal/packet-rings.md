# Packet rings, and the roofline against chronyd

A tuned relay served 1.31 times chronyd's clients, and the target was 1.6 to 2. All figures are `run`, on 8-vCPU
AMD EPYC virtual machines with Linux 7.3, over veth.

## Method

The same binary took from 6.7 to 11.6 µs for an exchange on UDP, depending on the host's other load, and that changed
within a trial. So three servers ran at once, each at 70 to 85% of a core, and moved to the next core every 250 ms.
Differences between them then repeated to about 1%.

## Each change by itself

µs per exchange in three 6 s windows. The base is `raw_frames` with the receive ring, unless stated. The last three
rows and the prefetch also have the transmit ring.

| Change | Without | With | Saving | Verdict |
|---|---|---|---|---|
| Receive ring, on `raw_frames` | 8.38, 8.93, 8.26 | 7.39, 7.86, 7.12 | 13% | Ships as `raw_requests` |
| The same, standard exchange | 17.0, 15.8, 16.1 | 15.8, 14.8, 15.1 | 6% | |
| Transmit ring | 7.91, 7.86, 7.87 | 7.66, 7.70, 7.81 | 2% | Replaces `sendmmsg` in `raw_frames` |
| The same, standard exchange | 17.0, 16.6, 16.1 | 16.8, 16.3, 15.8 | 1.5% | |
| Transmit timestamps through io_uring | 7.55, 7.40, 7.42 | 7.23, 7.33, 7.11 | 3% | Not in Debian 12's kernel, so it would be a third setting |
| The same on UDP | 11.5, 11.4, 11.7 | 11.2, 11.1, 11.6 | 2% | |
| `PACKET_QDISC_BYPASS` | 8.21, 8.37, 8.30 | 8.25, 8.38, 8.30 | 0% | veth has no queue |
| `malloc` with transparent huge pages | 8.21, 8.37, 8.30 | 8.21, 8.34, 8.34 | 0% | |
| Prefetch buckets, grantees and their successors in three passes | 7.15, 7.27, 7.23 | 7.18, 7.15, 7.21 | 0% | The profile had promised 3% |
| Error queue reads without a name or a buffer, on UDP | 11.5, 11.0, 11.6 | 11.5, 11.0, 11.5 | 0% | |
| `UDP_SEGMENT`, to move the 368 bytes out of the 1 KiB slab | 11.5, 11.0, 11.6 | 11.7, 11.4, 11.8 | -2% | |
| A poll interval of 6 ms, which needs no dither, on UDP | 9.74, 9.10, 9.15 | 9.66, 9.02, 9.08 | 1% | |
| One of 0.5 ms | 9.74, 9.10, 9.15 | 10.4, 9.81, 9.80 | -7% | |
| Next hops that last a minute | 7.83, 7.61, 7.66 | 7.55, 7.58, 7.57 | 2% | A route change would take as long |
| Batches of 128 | 7.83, 7.61, 7.66 | 7.98, 8.02, 7.96 | -4% | |
| Batches of 16 | 6.59, 7.50, 7.40 | 6.74, 7.53, 7.42 | -1% | |

We had blamed the dither and the poll interval for trials that failed the latency limit at 81 to 85% of the core. That was
wrong: p99 stays under 6 ms at 94%. In 250 ms samples of one trial, the cost moved between 5.8 and 7.4 µs, so the core
was full for a part of it. chronyd has no latency limit, and its receive buffer absorbs 100 ms of such a part.

## The receive ring

It was [rejected](raw-frames.md) because it precedes the input firewall. It now takes only Delay_Req, which a server
answers only under a grant, and grant requests still pass the firewall. It is a separate setting, so that `raw_frames`
keeps its meaning. Each worker's filter ends with the steering program. `PACKET_FANOUT` would run that program once
instead of once a worker, but needs a group identifier that the workers share; it was not built.

## Roofline

Shares of the core, from `perf`:

| | UDP | Receive ring and `sendmmsg` frames |
|---|---|---|
| The clients' IP input, which veth runs on the sender's core | 24% | 36% |
| The rest of the sends, with taking the timestamp | 45% | 38% |
| Reading requests | 13% | In user space |
| Reading transmit timestamps | 9% | 14% |
| User space | 9% | 12% |

Beside the relay, chronyd took 1.19 times its time on UDP, and 1.74 times its time with both rings. Free user-space code
would give 1.31 and 2.0. chronyd makes the same passes through UDP, and 86% of its time is in the kernel. So 1.5 times
chronyd is out of reach for a default that keeps the firewall, and twice chronyd is the roofline of the rings.

The searches gave less than the CPU times: over eight runs, medians of 1.56 times chronyd with both rings and 1.00 at
the defaults. chronyd's exchange gets cheaper once its core is full, and it has no latency limit.
