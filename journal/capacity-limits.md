# The comparison with ptp4l, and the limits of capacity

ptp4l measured 500 clients under the 10 ms latency limit and 1,950 without it, so the ratio depended
on the criterion. All figures are `run`, on the machine of [raw frames](raw-frames.md) unless stated.

## Why ptp4l stops at 500 to 600

ptp4l has one timer for all clients with the same rate. When it expires, ptp4l sends each client's
Sync, waits for the timestamp and sends the Follow_Up, and reads no request until the last client is
served. That takes about 19 µs a client, so the latency is proportional to their number.

| Configuration | Clients | Share of the core | p99 latency in three runs, ms |
|---|---|---|---|
| 3.1.1 | 250 | 20 to 24% | 4.4, 3.8, 3.1 |
| | 500 | 35 to 36% | 9.4, 9.3, 9.1 |
| | 1,000 | 57 to 59% | 21.3, 19.1, 23.2 |
| | 1,750 | 94 to 99% | Port fault, 51, 219 |
| 3.1.1 at nice -20 | 1,000 | 57 to 59% | 19.2, 19.0, 20.2 |
| 4.4 (commit 0424405) | 1,000 | 59 to 61% | 19.6, 19.3, 18.8 |
| | 1,750 | 92 to 98% | No exchange completed, 44, 95 |

We found no option that spreads the burst. Clients that avoid the burst, or several ptp4l ports that
divide it, could at best reach the figure without a latency limit, where the core is full. The
benchmark therefore reports both.

## What was unfair in the benchmark

- **Drift.** The searches ran one after another, and the machine's speed moves by a third within
  minutes. One such run gave 2,750 standard clients against 2,687 for ptp4l at any latency, and then
  4,125 with raw frames. The trials are now interleaved. That reduces the effect but does not remove
  it: ptp4l reached 2,500 in one of the next six runs, and 1,906 to 2,031 in the others.
- **The CPU limit.** Only `max_cpu_percent = 100` was searched. Now the default is too.
- **Periodic requests** let a relay join every Follow_Up to a Delay_Resp. `--random-intervals` sends
  them as ptp4l does. In one run each, standard clients then fell from about 0.5 of the number of
  synctree clients to 0.43 on UDP, and to 0.40 with raw frames.

The steadiest comparison runs four servers at once, each at 60 to 80% of a core, and moves each to
the next core every 250 ms. Ranges are over six 5 s windows:

| Server | Short, µs per exchange | ptp4l's time over it | Standard, µs | ptp4l's time over it |
|---|---|---|---|---|
| ptp4l 3.1.1 | | | 27.3 to 31.0 | |
| synctreed 0.1.0 | 9.1 to 10.3 | 2.98 to 3.11 | 19.1 to 20.7 | 1.44 to 1.48 |
| synctreed now | 9.0 to 10.0 | 3.01 to 3.16 | 19.0 to 20.1 | 1.48 to 1.53 |
| With raw frames | 7.0 to 8.2 | 3.77 to 3.89 | 14.3 to 16.0 | 1.91 to 1.97 |

## Standard clients cost more in a backlog

Trials just above capacity showed 27 µs an exchange, and those just below it 21. An aligned Sync is
due 8 ms after its request. Once requests had been queued for longer, the timer sent the Sync first,
the joined send was lost, and the higher cost kept the queue full. The schedule now runs behind by
the age of the last request. In alternating trials with 2,800 and 3,000 clients, the overloaded ones:

| Version | Trials | µs per exchange | Exchanges completed |
|---|---|---|---|
| Before | 5 of 8 | 22.4 to 26.7, median 25.1 | 83 to 99.9%, median 90% |
| After | 6 of 8 | 20.6 to 25.1, median 22.0 | 95 to 99%, median 96% |

## Roofline of a relay

`perf` at about 90% load, on UDP:

| Share of the relay's core | Short | Standard |
|---|---|---|
| Sends, without the next row | 46% | 47% |
| The clients' IP input, which veth runs on the sender's core | 27% | 37% |
| Reading requests and transmit timestamps | 20% | 10% |
| User space | 6% | 6% |

On eight cores of a 32-vCPU machine, the relay is the limit and the generator is not. Offered 64,000
clients, the relay used 7.8 to 7.9 cores, and the generator under 10 of its 24 with a schedule lag
under 15 ms. An exchange costs 8.6 to 10.8 µs, as on one core. 75,000 clients would need 6.7 µs with
no idle time. Raw frames cost 7.3 to 8.5 µs and complete about 62,000 clients' worth of exchanges, but
the latency limit is missed from about 54,000. Of the prototypes, only AF_XDP is clearly below 6.7
µs, and its timestamps are wrong.

## Memory

| Change | Bytes a client at 4,000 clients |
|---|---|
| Before | 270 |
| A sentinel instead of `std::optional` in a grantee (8 bytes by `sizeof`), and batches of 32, which halve the resident packet buffers | 247 |
| With raw frames, which add the table of next hops | 313 |

## Roofline of a radio

A radio with two parents makes 16 wake-ups a second for 19 exchanges. `strace -c` counts 4.1 system
calls in each: `ppoll`, `recvmmsg` of the timestamp and of the reply, and `sendmmsg`.
`./run bench footprint` now measures two programs without a node beside it:

| Process | Share of a core in three 10 s windows |
|---|---|
| Wakes 16 times a second and does nothing | 0.100, 0.088, 0.081% |
| Also makes the three socket calls | 0.195, 0.219, 0.209% |
| The radio | 0.296, 0.311, 0.281% |

So 0.1% is out of reach on this virtual machine. The radio's own profile is flat, with no function
above 4%; work that takes a busy relay 10 µs takes over 100 µs after a sleep of 62 ms. The figure
follows the load of the host: version 0.1.0 measured 0.16 to 0.20% on a quiet one, and 0.37% here.
Only fewer wake-ups would help. They would send the requests in pairs, which sample the same queue,
so we did not build that.

## Twice ptp4l for standard clients

On an 8-vCPU machine with Linux 7.3, ptp4l served 2,250 clients at any latency, so twice that needs
13.9 µs an exchange. A relay takes 18 to 20 µs on UDP. In its profile, system calls are 91%: sends 80%,
of which the clients' IP input is 36 points, and reads 11%. The largest function in user space has 2.5%.
Sync must go to another port than the other two messages, so two passes through the stack are the
minimum, and free user-space code would give 16.5 to 18 µs. The goal is out of reach on UDP, and we changed
nothing.

We suspected that trials failed because admission and alignment were still going on at the end of the 5 s
warm-up. With 2,900 clients, 2 of 5 trials passed after 5 s and 3 of 5 after 12 s, so the warm-up stays.

## chronyd and the default limit

Interleaved chronyd needs two packets an exchange, as we do, and served more clients than a relay at 65% of its core.
µs per exchange in three alternating rounds on a 32-vCPU machine, eight servers at once. The machine became faster
from round to round.

| Server | Version 0.4.0 | With 368-byte event messages |
|---|---|---|
| Short exchange | 10.5, 9.0, 8.6 | 10.5, 9.9, 8.7 |
| With raw frames | 8.6, 7.0, 6.5 | 8.3, 7.5, 7.4 |
| Standard exchange | 21.6, 18.0, 16.5 | 20.3, 18.8, 19.9 |
| With raw frames | 16.6, 14.2, 13.1 | 16.1, 14.5, 13.2 |
| chronyd 4.3, 4,500 clients | | 13.8, 14.2, 12.3 |
| ptp4l 3.1.1 | | 36.7, 32.5, 31.0 |

The means rose by 0 to 5%, which is within the noise. The dither of replies raised the p99 latency from 4.0 to
5.4 ms. System calls are 89% of the short exchange, so only the limit could close the gap. It is now 80%. That
covers a rise of the cost by a quarter, where 65% covered a half. To regain some slack, a worker that drops requests
stamps only one reply in eight to radios. By the profile, that saves about a tenth; it was not measured in a storm.
The first version did so in any 250 ms without an empty socket, and lost 5.5% of the samples at a p99 latency of 5.8 ms.

With a whole core and raw frames, trials failed the 10 ms latency limit at 81 to 85% of the core, while 8,000 clients
completed over 99% of their exchanges. A shorter `poll_interval_ms` was not tried.
