# The cost of an exchange, and the peaks of a server's load

On the [fast path](fast-path.md), a core served 1.73 times chronyd's clients in the split topology and 1.57 times on plain veth, where 2.0 and 1.7 are required.
All figures are `run`, over veth with software timestamps, on Linux 7.3.

## Where the time goes

Shares of the server's core in `perf`, at 4,500 to 5,000 clients, on a 32-vCPU Xeon virtual machine that builds were saturating. It has no cycle counters, and one binary
took 6.0 to 7.9 µs an exchange from one trial to the next. So each change is given as a share. The limit is the kernel's work for one stamped frame and one request, with a daemon that costs nothing.

| Part | Plain veth, before | After | Split, before | After |
|---|---|---|---|---|
| Sending a frame | 22.5% | 24.1% | 18.2% | 21.2% |
| Taking its timestamp, and reading it from the error queue | 19.6% | 19.9% | 22.5% | 23.2% |
| The client's IP input (plain), or the server's receive thread and filter (split) | 25.1% | 27.0% | 23.8% | 25.6% |
| **The limit: the sum of these** | 67.2% | 71.0% | 64.5% | 70.0% |
| The daemon | 24.4% | 19.7% | 24.5% | 19.0% |
| Renewals and Follow_Up through UDP | 5.5% | 5.0% | 6.2% | 5.3% |
| System call entry, wake-ups and interrupts | 2.9% | 4.2% | 4.7% | 5.3% |

An exchange is within 1.4 times that limit. The core computes and never waits. The typical reply takes 2.5 ms and the slowest 1% take 5.3 ms, which is the poll interval and the dither.

## Each change by itself

| Change | Before | After |
|---|---|---|
| A reply is written once, into the transmit ring, instead of into a `sendmmsg` batch first | 3.4% | 1.1% |
| The few packets for UDP leave once a poll instead of once a batch | 4.8% | 4.2% |
| A payload's digest covers its first 64 bytes | 1.4% | 0.3% |
| Transmit reports are parsed in one pass | 0.85% | 0.23% |
| They are read without an address or a buffer | 13.7% | 13.0 to 13.7%: within the noise |
| Frame headers with constant offsets; no copies of a structure that was just written | 2.2% | 1.2% |
| Dithered replies load their grantees, next hops and replay state in groups | About 1% in `find_slot` | 0.3%, and about as much in prefetches |
| Standard clients: deadlines in a dense 4-ary heap instead of a tree | 7.0% | 2.2% |

Tried without a gain: link-time optimization of the 25 files on the path (the daemon had 18.6 and 19.0%, against 19.6 and 19.7%), and huge pages for the heap.
Not built: a software timestamp from a tc egress program would save most of the second row, but precedes the queueing discipline, and a NIC's timestamps cannot use it.

## One cache line for a client

Not built. An exchange must compare the address, the clock identity and the local address (26 bytes), and it reads or writes five times (40), the window of sequenceIds (6),
the reply's sequenceId and generation (6), the timestamp credit (2), two ports, the interface and the key (12), and the session. That is over 90 bytes. One line needs either a hash in place of
the identity, or the key in an index entry, which is a second line again. The two lines are adjacent and are prefetched together.

All accesses to the grant table are 3.2% of the core. In `prefetch_grantees`, which has 1.0%, the second line has at most two fifths. The rest is the bucket and the first line, which would stay.
So one line would gain under 1%. The reply template is in use on both paths and in the simulator: filling it in takes 0.2%.

## The peaks

The first benchmark showed that the mean cost was not all. Trials completed every exchange at 79 to 86% of the core, and failed the 10 ms latency limit with 12 to 46 ms. We had blamed the host for such failures. Two causes were ours:

| Cause | Before | After |
|---|---|---|
| Clients that start within a second renewed their permits and next hops in waves, because a lifetime varied by only 0.35 s. Now each flow renews at its own phase of a period of 1.85 s | UDP sends took 0 to 9% of the core in successive 200 ms | 4 to 5% |
| Every few seconds, the serving thread sorted all clients twice, to store the standard ones for a restart | A stall of about 3 ms at 6,000 clients | Not visible in the profile |

In a backlog, all requests of a flow take the UDP socket until the first is read, so that share rose to 15% at a latency of 100 ms.

## Capacity

Each search is `./run bench capacity MEASUREMENT --search KEY --duration-s 3` at default settings, on an otherwise idle 32-vCPU EPYC machine. The trials of a relay and of its peer alternate, and up to four such
pairs ran side by side. Runs with 0.7.0, four workers and `degradation --clients 30000` alternated with the others. No reply was invalid.

| Before the peaks were removed (592cf87f) | Clients | Beside | Ratio of the medians | Required; goal |
|---|---|---|---|---|
| Split, chronyd | 7,750; 8,000; 7,500 | 3,562; 4,218; 4,500 | 1.84 | 2.0, missed; 2.5 |
| Plain veth, chronyd | 9,000; 8,375; 9,000 | 4,875; 4,406; 5,156 | 1.85 | 1.7; 2.1 |
| Standard clients, ptp4l at any latency | 4,062; 3,937; 3,875 | 1,906; 2,000; 1,968 | 2.00 | 1.8; 2.3 |
| Signed (SHA256-128), 0.7.0 | 8,000; 7,125; 7,750 | 4,062 in each | 1.91 | 1.5; 2 |
| Four workers, one | 31,500; 31,500; 35,000 | 9,000 | 3.5 | 3.3; 3.8 |
| The slowest of 30,000 radios, Hz | 4.35; 4.40; 4.22 | | | 2; 5 |

| After (f6d2b1e7), on another such host, without 0.7.0 | Clients | Beside | Ratio of the medians |
|---|---|---|---|
| Split, chronyd | 6,875; 7,250; 7,250 | 3,656; 3,656; 3,281 | 1.98, missed |
| Plain veth, chronyd | 9,250; 8,375; 8,750 | 4,406 in each | 1.99 |
| Standard clients, ptp4l at any latency | 3,750; 4,062; 3,937 | 1,968; 2,031; 1,718 | 2.00 |
| Signed, 0.7.0 of the first host | 6,750; 8,000; 6,875 | 4,062 | 1.69 |
| Four workers, one | 31,500; 36,000; 29,500 | 8,750 | 3.6 |
| The slowest of 30,000 radios, Hz | 4.10; 4.67; 4.40 | | |

The second host was slower for chronyd and for the relay, so these runs do not show that removing the peaks raised the capacity. Trials still fail by latency alone at 78 to 86% of the core,
and the p99 latency with 30,000 radios, which we expected to fall, stayed at 56 to 94 ms. Neither is traced. In all six overloads, no client was denied, no daemon lost its lock or left its bound, and 16 Hz returned within 5 s.

What stands in the way of the goals:

- In the last split trials that passed, an exchange took 6.9 to 7.8 µs against chronyd's 14.8 to 15.5, or about half. A daemon that cost nothing would give 2.5 times chronyd.
- One binary's cost moved between 6.3 and 10 µs from trial to trial. A search ends below the first trial that fails, and the relay then lowers rates or exceeds 10 ms, so it passes at about 80% of its core.
- A signed exchange has 15% in SHA-256, and 3.4% in the replay table, which was a `std::unordered_map`.

The failures by latency were [traced later](capacity-gap.md).

## The other requirements

| What | Result |
|---|---|
| `synctree_read` over `clock_gettime` (`reader_benchmark`, three runs on a saturated host) | 92, 90 and 95 ns over 25, 20 and 35: 3.7. Required: 5; goal: 2.5 |
| 12 ptp4l clients at 128 Hz and 200 radios on an ice NIC (`run`) | All 200 lock, with a p99 bound of 403 ns |
| A ring of 12 relays, one of which fails (`simulate`, three new seeds each) | Re-lock in 7.5 to 8.8 s at 80% load, and 12.1 to 20.1 s at 90% |

## ptpd at a full server

ptpd halves its rate at each denial. It ignores a CANCEL for a request that is not granted, so a CANCEL before the denial does not help. A CANCEL in place of the denial would, as it does while a server has no time.
But then a full server would never give the answer of IEEE 1588, by which every other client learns that it is refused. Granting the rate that ptpd first asked for would override a client that lowered its rate on purpose. The denial stays.
