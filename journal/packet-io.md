# Packet I/O and relay capacity

After a failure, a relay's radios move to a neighbour, so the clients that one core serves decide
whether failover is clean. All figures are `run`, on a 32-vCPU AMD EPYC (family 26) virtual machine
with Linux 7.3, over veth with software timestamps, at 16 exchanges per second and client.

The one-core measurements ran six or seven at a time on disjoint sets of four vCPUs. The same
configuration varies by 10 to 20% between runs, so smaller differences below mean nothing. The first
trials of each search had the first version of the overload rule, described at the end.

## The design

- No socket is ever waited on. Timestamps are taken at the port, so a radio reads its sockets at
  its own timer and a server every 4 ms. `strace -c` of a radio with two parents counts 16 wake-ups
  a second and 4.1 system calls each: `ppoll`, the error queue, the event socket and `sendmmsg`.
  Reading the general socket only when a packet is likely removed 0.9 of a fifth call.
- Batches of 64 in fixed buffers, which all nodes on a loop share.
- Worker threads have their own `SO_REUSEPORT` sockets and grant tables. The kernel's default hash
  includes the port, which would separate a client's two channels, so a classic BPF program hashes
  the source address alone and sends the parents to the node's thread. It needs no privilege.

## Capacity

`./run bench capacity`, three runs:

| Server | Clients on one core | CPU time per exchange near the limit |
|---|---|---|
| synctreed, short exchange | 5,000, 5,500, 5,000 | 9 to 12 µs |
| synctreed, standard exchange | 2,000, 1,781, 1,750 | 28 to 31 µs |
| ptp4l 3.1.1, 8 MiB buffers | 515, 460, 460 | 45 to 50 µs |
| ptp4l, without the 10 ms latency limit | 1,906, 1,906, 1,812 | 31 to 34 µs |
| synctreed with AES-128 CMAC, short and standard (one run) | 4,500 and 1,750 | 12 and 33 µs |
| synctreed with HMAC-SHA-256-128 (one run) | 4,250 and 1,906 | 13 and 35 µs |

ptp4l sends all Syncs back to back and answers nothing meanwhile, so latency stops it at a quarter
of its throughput. By the criterion, synctreed serves about 10 times its clients with the short
exchange and 3.8 times with the standard one. In throughput alone, the factors are 2.7 and **1.0**:
both programs make the same four kernel traversals. We had expected batching to gain 40% there.

With eight workers, alone on the machine: 30,000 clients use 5.4 cores (p99 4.3 ms), 36,000 use 6.4
(4.6 ms), and 40,000 fail on latency (7.1 cores, 24 ms). CPU time per exchange stays at 11 µs, so
the threads do not contend. 75,000 would need 6.7 µs.

The relay's private memory grows by 293 bytes a client at 36,000 clients, packet buffers included.
A radio has 0.83 MiB of private memory and uses 0.2 to 0.4% of a core. 69% of that is the kernel,
led by the context switch; with four system calls a period, there is little left to remove.

## Roofline

`perf` of a saturated relay in the short exchange:

| Share | Where |
|---|---|
| 68% | `sendmmsg`, of which 23 points are the generator's IP input, which veth runs on the sender's core |
| 23% | `recvmmsg`, of requests and of transmit timestamps |
| 9% | All of user space |

So the daemon is at 91% of what UDP sockets allow, and free user-space code would gain 10%. The
kernel profile is flat: no function has more than 6%. This kernel runs with retpolines and the Safe
RET mitigation, and about 8% is hash-map work of a BPF program that belongs to the host. Expect
other absolute figures elsewhere. One item could be removed: `__ip_select_ident` took 4%, and the
DF bit on event packets avoids it. General packets stay fragmentable, because an Announce can be
large.

## Alternatives

`./run bench capacity alternatives` runs the real relay node on each path of
`bench/alternatives/packet_io`, alternately, three times, with 4,000 short or 2,000 standard
clients. "Sync delay" is the receive time minus the reported transmit time in the last standard
run. Its spread is timestamp error.

| Path | Short, µs per exchange | Standard, µs per exchange | Sync delay p1 to p99, µs |
|---|---|---|---|
| UDP, `sendmmsg` (shipped) | 10.2, 11.1, 12.1 | 24.6, 29.7, 29.6 | 0.7 to 1.5 |
| UDP, one call for each send | 11.0, 11.5, 11.8 | 26.7, 27.1, 31.1 | 1.6 to 2.3 |
| io_uring, multishot receive | 10.1, 12.4, 11.5 | 29.9, 28.2, 29.5 | 0.3 to 1.2 |
| UDP segmentation offload | | 25.5, 26.3, 25.7 | 0.8 to 1.5 |
| One-step Sync | | 21.1, 17.9, 18.5 | 2.9 to 6.2 |
| AF_PACKET sends | 7.8, 9.2, 8.9 | 20.2, 19.6, 20.3 | 0.6 to 1.4 |
| AF_XDP sends, copy mode | 4.6, 6.7, 6.8 | 16.4, 13.9, 15.5 | 10 to 277 |

- **The short exchange** gains 2.7 times by itself, more than any path. It ships.
- **Batched sends and io_uring** gain nothing measurable. The system call entry is not the cost.
- **Segmentation offload** joins only packets to one destination, so each Follow_Up has to wait up
  to a period for the client's Delay_Resp. It gains about 13%. ptp4l holds one unmatched Sync and
  sends Delay_Req at random times, so it would lose samples.
- **One-step Sync** gains 1.6 times for standard clients. Without a NIC that inserts the time, the
  time is read before the send and is 3 to 6 µs early, which is the whole budget. We have no such
  NIC to test with.
- **AF_XDP** is the fastest but has no kernel timestamp here, so it does not count. Its receive side
  was not built for that reason.
- **AF_PACKET** keeps kernel timestamps and gains 1.25 times (short) and 1.45 times (standard). It
  is the fastest valid path, and it does not ship. It needs `CAP_NET_RAW` for the daemon's whole
  life, and it bypasses the firewall, IPsec and routing. The prototype writes a fixed next hop and
  no UDP checksum; a product would have to mirror the route and neighbour tables, and a stale copy
  fails exactly when the network does. A second worker thread gains more with none of that.

The comparison was later completed, and AF_PACKET now ships as an option: [raw frames](raw-frames.md).

## Overload

`./run bench capacity overload --clients 4000`. The relay stayed locked in every case, every
grantee kept its full rate, and no reply was invalid.

| Case | Core | p99, ms | p99.9, ms |
|---|---|---|---|
| Full | 76% | 4.6 | 8.1 |
| 8,000 clients offered; 32,611 denials | 72% | 4.5 | 7.0 |
| 200,000 grant requests a second | 99% | 3.9 | 9.2 |
| 2,000 standbys promoted within one period | 75% | 5.4 | 10.4 |

With `--clients 5000` the core is 94% busy before any fault. Promotion still passed (p99 5.0 ms,
p99.9 5.5 ms), but denying 5,000 more clients cost the grantees 4% of their exchanges, and the
worst of them 15%. A flood of 50,000 requests a second cost 0.9%, and the worst 5.2%. Hence the
manual's advice to admit 70% of the measured capacity.

A relay that admits more than it can serve behaved badly at first. The receive buffer filled,
latency rose to 90 to 240 ms, and the buffer dropped transmit timestamps, so replies that had been
paid for were useless. The parents' replies share that buffer. Now a backlogged relay drops
requests older than 25 ms, which bounds latency at 26 ms and keeps the buffer from filling. It
does not raise the share of complete exchanges much: 0.44 before and 0.46 after, at 10,000 clients.

The first version of that rule answered **no** standard client at 3,500. A poll read 512 requests
and then sent 512 Syncs, during which more than 512 requests arrived, so all of them were always
stale. A dropped request now counts an eighth against the poll's limit, and 58% complete.

The relay now also [admits by measured load](admission.md).

## A cheaper standard exchange

The sections above describe the first version. In the standard exchange, 83% of its time was
`sendmmsg`. Of all time, the generator's IP input took 30%, building packets 14%, the host's BPF
program about 11%, route look-up 5%, the error queue 4% and the grant table 3%. veth computes no
checksum. Only fewer passes through the stack could gain much.

Alternating runs failed as a method: one binary measured from 18 to 41 µs on the busy machine. So
three servers with 500 clients each ran **at the same time on one core**, which gives them the same
noise. Each figure is µs per exchange in one of three 5 s windows.

| Change, by itself | Without | With | Saving |
|---|---|---|---|
| No IP ID selection on the general socket | 28.1, 32.7, 34.6 | 28.0, 31.8, 33.5 | 0 to 3% |
| Sync aligned to Delay_Req, and one `UDP_SEGMENT` send | 28.1, 32.7, 34.6 | 23.3, 27.1, 28.5 | 17% |
| Both (shipped) | 26.0, 31.6, 34.2 | 21.2, 25.9, 27.9 | 18% |
| No early demux or source validation in the generator's namespace | 29.4, 31.4, 27.6 | 28.5, 30.9, 27.0 | 2% |
| The AF_PACKET prototype, against the shipped path | 29.4, 31.4, 27.6 | 25.4, 27.3, 24.2 | 13% |

ptp4l took 35.4, 39.3 and 43.9 beside the third row.

- **Alignment** removes the objection to segmentation: the Sync moves, so no Follow_Up waits. The
  generator's requests are periodic. ptp4l clients send at random times, so fewer of their Syncs can
  be aligned, and a late hardware timestamp also prevents joining. Neither case was measured. The
  first version gained nothing, because the Delay_Resp batch was flushed before the timestamps were
  read. The absence of `skb_segment` from the profile showed it.
- **AF_PACKET** now saves too little for its privileges.
- **The generator's settings** change only the benchmark, and were left alone.
- **Receive packet steering** on both veth ends charges each side its own IP input. It saved nothing
  in five alternating runs (median 31.5 against 25.4 µs), and ptp4l completed no exchange with it.

`bench/capacity/run`, three runs at once on disjoint cores, with `max_cpu_percent = 100`:

| Server | Clients on one core | Over ptp4l | Over ptp4l without the latency limit |
|---|---|---|---|
| synctreed, short exchange | 4,375, 5,375, 4,875 | 8.8 to 10.9 | 2.3 to 2.7 |
| synctreed, standard exchange | 2,687, 2,875, 3,000 | 5.4 to 6.0 | 1.41 to 1.52 |
| ptp4l | 500, 492, 500 | | |
| ptp4l without the latency limit | 1,906, 1,968, 1,968 | | |

The short exchange was measured first, while the machine was busiest. Its path did not change.

Using the tail padding in a grantee cut the memory of each further client from 258 to 237 bytes.
With the packet buffers that load makes resident, it is 270 bytes at 4,000 clients, and 289 at
36,000 on eight workers. A radio still uses 0.23 to 0.29% of a core. System calls are 62% of that,
so they alone exceed 0.1%.

The first test of IPv6 steering found a defect. The hash multiplied after each address word, and the
square of its constant gave one of three workers none of 60 consecutive addresses. It now multiplies
the sum of the words once.

## The generator's own fault

ptp4l never granted exactly one client. That client's identity was equal to the one that ptp4l
derives from the veth MAC address.
