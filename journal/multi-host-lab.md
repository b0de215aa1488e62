# A live lab on several hosts

**Problem.** carrier took 23 to 25 of 32 cores, so 300,000 radios need many machines. The checker must still know
true time to the nanosecond, although machines agree only to a millisecond and a crossing takes a hundred times a link's delay.

## Design

A packet carries its egress time, and is stamped at egress plus the modelled delay. It is never delivered before that time on the
receiver's clock. So every run is a valid history in scenario time, whatever the skew: each message arrives after it left. Skew and crossing
time only add latency between a simulated NIC and its host.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do clocks stay together? | Each host steps true time forward when a status from another host is from its future | Slewing toward the first host needs a rate in every clock read, a lock-free segment list that survives a stopped runner, and a filter. Every node clock is a function of true time, so a forward step is the same as a stall |
| Transport | UDP with requests for lost datagrams, and TCP for the records | The first version used only TCP; see [below](#why-the-crossings-were-late) |
| Who sends to another host? | A gateway thread in the runner | A socket in each node process listens outside `--hosts`, and cannot batch |
| From a node to the gateway | Loopback UDP | A shared ring must survive a writer that is killed or stopped at any instruction |
| What reaches host 0? | Each node's monitors after the run, about 7 KB | The samples are 5 million a second at 300,000 radios |
| Placement | Loads in proportion to measured speed, along a depth-first order of the preferred parents | A graph partitioner would cut fewer standby links, but the gateway is not the limit |

The hidden latency has three limits, each of which only adds delay to the packet: 100 ms, the bind of the socket, and the last event of the
receiver's oscillator. Without the last two, a packet could be stamped with the phase from before a power cycle or a PHC reset, and be read after it.

## Does carrier run on six machines?

**Question, written before the test.** Does carrier, with 30,000 radios, run live on six machines of 8 cores? With what skew, delivery latency
and load, and where does its time go? One machine cannot show clocks that drift apart, a real network's latency under load, or unequal machines.

**Answer: it runs with no violation, but each of three runs was void.** All are `run` of carrier.toml for 420 s, on shared virtual machines
that user-space tunnels join. Their hypervisors took up to half of a machine's cores for many seconds.

| Run | Machines | Shares | Violations | Worst error | `locked_ratio` | All locked | Void because |
|---|---|---|---|---|---|---|---|
| 1 | Zen 4 | Equal | 10,909 `relock` | 134 ns | 0.943 | 56.6 s | Host 2 stalled for 131 s in total |
| 2 | Zen 5 | By speed | 0 | 125 ns | 0.9993 | 55.8 s | For 5 s, the median crossing into hosts 2 and 5 took 26 ms; the limit is 20 |
| 3 | Those, with host 1 replaced | By speed | 0 | 124 ns | 0.9996 | 50.6 s | The same, 22 ms |

After run 1, eight parallel simulations took 7.4 and 8.5 s on host 2, and 2.6 to 3.8 s on the others. So hosts now measure their speed.
Runs 1 and 2 had different machines, so the gain of that change by itself is not known. It cannot follow a speed that changes during the run.

In run 2, host 1 lost 2 to 3 cores to its hypervisor, and the guess was that it caused the late packets. Run 3 refuted that. In all three runs the late hosts
were 2 and 5. Not yet tested: whether that is the steal on host 2, or their one TCP connection. The worst latencies, 180 to 270 ms, are near TCP's least retransmission timeout, so the report now counts retransmissions.
The limit stays at 20 ms, because about 1,500 radios were out of lock at one moment of run 2.

### Where the time goes (run 3)

Times are from scenario time 0. The shares are of all 48 cores.

| Phase | Half done, s | 90% | All | Last host | User | Kernel | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| connect | -0.74 | -0.72 | -0.72 | 1 | 78.1% | 0.5% | 0.1% | 0.0% | 0.2% | 21.1% |
| prepare | -0.29 | -0.01 | -0.01 | 1 | 8.7% | 9.8% | 0.0% | 0.0% | 0.2% | 81.3% |
| wait | 0.00 | 0.00 | 0.00 | 5 | 0.3% | 0.1% | 0.0% | 0.0% | 0.0% | 99.7% |
| warmup | 180.01 | 180.10 | 180.10 | 1 | 25.1% | 12.4% | 2.4% | 0.0% | 9.3% | 50.9% |
| measure | 419.99 | 420.00 | 420.00 | 2 | 26.2% | 12.5% | 2.4% | 0.0% | 9.6% | 49.3% |
| stop | 420.38 | 420.59 | 420.59 | 2 | 4.3% | 15.5% | 0.6% | 0.0% | 4.2% | 75.4% |
| merge | 420.79 | 421.07 | 421.07 | 0 | 1.2% | 3.1% | 0.7% | 0.0% | 1.0% | 94.0% |
| check | 422.17 | 422.17 | 422.17 | 0 | 11.9% | 0.9% | 0.1% | 0.0% | 0.0% | 87.1% |
| Every radio locked | 48.61 | 50.60 | 50.60 | 1 |  |  |  |  |  |  |

| Host | Servers | Radios | Server cores | Radio cores | Runner cores | Of those, gateway | Waiting processes | 1,000 packets/s | Of those, to other hosts | Latency p50, ms | p99 | Worst | Skew, ms |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 67 | 4993 | 1.11 | 1.47 | 0.24 | 0.14 | 0.34 | 193.31 | 26.99 | 2.80 | 11.50 | 222.64 | 1.52 |
| 1 | 59 | 4497 | 1.06 | 1.31 | 0.23 | 0.13 | 1.31 | 175.53 | 30.40 | 3.50 | 34.70 | 181.05 | 1.52 |
| 2 | 67 | 4514 | 1.25 | 1.57 | 0.26 | 0.15 | 3.24 | 178.35 | 28.26 | 5.10 | 77.10 | 269.08 | 2.28 |
| 3 | 68 | 5187 | 0.96 | 1.41 | 0.22 | 0.13 | 0.84 | 197.88 | 28.63 | 2.60 | 16.10 | 223.59 | 1.74 |
| 4 | 54 | 4942 | 1.03 | 1.41 | 0.23 | 0.13 | 0.54 | 185.19 | 25.32 | 3.00 | 21.80 | 186.89 | 1.55 |
| 5 | 87 | 5867 | 1.26 | 1.77 | 0.26 | 0.15 | 2.66 | 232.01 | 31.12 | 3.30 | 73.50 | 266.38 | 2.28 |

- **Limit.** A live run cannot take less than its 420 s. From the last connection to the verdict it took 422.9 s. The tail from 90% to the last host is 0, since 90% of six is all.
- **Busy or waiting.** The lab used 17.1 cores, and the machines were half idle. Processes waited for a core mostly where the hypervisor took cores. No time went to disks.
- **The last ones.** The cold start ends 2 s after the median host's. It follows the tree, at about 6 s a level, and not the machines.
- **Traffic.** 15% of the packets cross, and the gateway takes 0.14 of a core on each host.

Run 1's check took 14 s, against 1.1 s without outages. It runs on one core, so expect 11 s at 300,000 radios, and minutes after a bad run.

## Why the crossings were late

The 99th percentiles of both runs come in pairs, in ms:

| Run | Hosts 0 and 3 | 1 and 4 | 2 and 5 |
|---|---|---|---|
| 2 | 57, 49 | 33, 48 | over 100, over 100 |
| 3 | 12, 16 | 35, 22 | 77, 74 |

A radio's last standby is on the opposite side of its level, so most of a host's crossings should use the one connection to the host three further on. In run 2,
host 2's own sampling was never over 68 ms late, but its packets were up to 305 ms late, and host 1 had over twice its steal. So the cause is one connection and not one host.
The records cannot tell why that path was worse. They do show what TCP made of it: every host's worst latency was 180 to 410 ms, where the UDP probe on such machines had 51 ms.
After one loss, all later packets wait for the retransmission, in the worst case for a timeout of 200 ms. 3,700 and 4,500 radios lost their locks, for up to 6 s.

`bench/hosts/tunnel.py` joins two hosts by a user-space tunnel with an MTU of 60,000, and `crossing.toml` sends 5 MB/s each way, as between such a pair. Loss is for each
1,500 bytes, since a tunnel's large packet is lost with any of its fragments. Each cell is one `run` of 40 s on a saturated machine: verdict, p99 and worst latency.

| Tunnel | TCP | UDP | UDP with requests |
|---|---|---|---|
| 1 ms | pass, 11, 41 ms | | |
| 8 ms | pass, 23, 57 ms | | |
| Up to 5 ms of reordering | pass, 12, 44 ms | | |
| 5 stalls a second of up to 40 ms | pass, 33, 60 ms | | |
| 0.2% loss | pass, 16, **218** ms | | |
| 3 ms, stalls of up to 60 ms, 0.5% loss | **void, 71, 318 ms** | void: 4.0% lost | pass, 59, 113 ms |
| 1% loss | void, 3.1 s; `locked_ratio` 0.87 | void: 7.8% lost | pass, 28, 58 ms |
| 3% loss | void: silent for 10 s | void: 22% lost | pass, 46, 105 ms |

Two guesses were wrong: that the receive window or BBR limits a connection once the round trip grows, and that stalls alone suffice. Only loss gives the 200 ms, and
loss with stalls gives the figures of run 3. Plain UDP was the first fix, and is not enough, because a datagram of 12 KB loses eight times the tunnel's share.
So the receiver requests each gap at once, and twice more 15 ms apart. Nothing waits for it. The gateway takes 0.10 to 0.11 cores with all three.
This shows a sufficient cause. Only the next run on separate machines can show that it was the actual one, by `retransmission_count` and `worst_sender_index`.

**The void rule.** One window of 5 s with a median over 20 ms voided a run. 60 hosts have 4,000 such windows. A late or lost packet changes no true time and only worsens a link, so it
cannot hide a violation, apart from the checks that apply only while a node is locked. It can cause one. So slow seconds now have the budget of a host's own stalls, 1 s plus 2% of the run.
A run with a violation is still void after five in a row. Lost packets share the 2% limit with late ones, and a status that is 1 s old still voids the run.

## Size

On one saturated machine of 32 cores, 60 hosts ran demo.toml for 10 s and passed. Six hosts with 300,000 radios that never boot took 12 s to prepare,
0.3 s to merge and 6.4 s to check. No run has had 300,000 running radios.

`nation.toml` has ten times carrier's relays and radios. Without a booted relay or radio, ten hosts on one saturated machine took 7 s to prepare it, 7 s to merge
and check, and 3 s to report; host 0 needed 1.2 GB. These parts grow with the size:

| Part | At 60 hosts and 304,000 nodes | Change |
|---|---|---|
| Handshake, mesh | 59 connections and 590 statuses a second for each host. At most 10,000 writes a second, so a packet waits up to 6 ms | None |
| Before the first keep-alive | Host 0 built a monitor for every node, and a host that was silent for 10 s counted as lost. That happened once here | Host 0 builds the other monitors after the run. The first timeout is 60 s |
| Shared state | 16 bytes for each node of another host | None |
| Merge | About 2 GB into host 0, from one host at a time | None: tens of seconds, after the run |
| Check | One core, linear in nodes and status changes | None |
| A power cut of a whole host | With 60 relays and 4,980 radios, the last signal or restart was 0.46 s late, and the sampling 0.11 s | None |

The measurement of speed is noisy where hosts share a saturated machine: one of ten got twice the mean load.

## Independent test

Twelve nodes on up to four hosts on loopback (`run`). One defect, fixed: a delay was measured only when a message arrived. So a
partition between hosts that began in a scenario's last 10 s, and ended before the silence timeout, lost every crossing packet, and
the run passed. Each host now also counts the age of every other host's last status at the end.

What held:

- A host that is killed or stopped 0.1 s before the end, or in the merge, gives status 3. If host 0 stops for over 10 s when it
  already has all records, it reports the complete result, and only the others exit with 3.
- A one-way route change on one radio of host 2 gives 1,069 `bound` violations, against 1,059 on one host.
- A pause and PHC resets of hosted radios, `steer_phc`, and `restore_files` with `snapshot` pass on one host and on four. With the
  last, the worst errors of eight seeds are 23 to 106 ns on one host and 43 to 117 ns on four. One more run on four had 171 ns.
- With the tolerance of `early_service` set to -100 s, all four runs of the relays violate it on one host and on four, so the check
  sees packets in bundles and across hosts.
- A different `--set` or `--duration-s`, a repeated index, a host restarted during the handshake, hosts without nodes, and 200
  connections with random or oversized frames.

### The datagram transport and the void rule

Three kinds of run could pass although a host was late or its packets were lost. All are void now.

- Up to 2% of a run could be slow without a break, if there was no violation. That passes runs 2 and 3 above, in which the lab itself
  took thousands of radios out of lock, and so out of the checks that need a lock. Five slow seconds in a row void any run again. The budget for scattered ones stays.
- Loss was a share of all packets into a host. Among 60 hosts, every packet of one sender could be lost, as at a wrong MTU, while its small statuses arrived.
  A lost packet can hide a violation: the fault that it carries never reaches its node. The limit of 2% now also applies to each sender.
- For the same reason, all packets could be lost for 2% of a run, which is 8 s of carrier. A run of 100 s passed with 1.5 s of that (`run`). The limit is now 1 s, as for a status. A first version counted only the time without any packet, and passed that run too, so it now counts the time in which most are lost.

Five runs each received 6,000 malformed datagrams with the source of a host's entry. Truncated ones, wrong senders and requests for
any sequence number changed nothing. Unknown types with high sequence numbers, packets with random headers, and statuses with extreme values voided the run. None crashed a host.
