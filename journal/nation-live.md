# 300,000 radios, live

## Questions

One machine holds 30,000 live radios, so only more machines can answer these.

1. Does carrier on six machines pass with the datagram transport, where three runs over TCP were void? Its cold start is also the base of the next question.
2. With 300,000 radios below 4,000 relays, is there no violation, a worst locked error within 200 ns, and a cold start within 1.5 times that of 30,000?
   Where does the time go after a cold start, a grandmaster's death and a power cut of a third?

The smallest cluster for the second has about 60 machines of 8 cores, at 5,000 radios each. It is started only if the first passes.

## carrier on separate machines

The first four runs (`run`), on shared virtual machines of 8 cores, in this order. All are void. None had a violation of a safety promise.

| Hosts, seed | Stolen CPU, by host | Last lock; last stable lock | Worst error | Void because |
|---|---|---|---|---|
| 6, 1 | 2 to 7% | 12.1; 12.1 s | Not sampled | Two gateways' sockets overflowed |
| 6, 2 | 1 to 14% | 10.7; 10.7 s | 117 ns | One gateway's socket overflowed |
| 6, 2, other machines | 4 to 28% | 13.4; 20.6 s | 114 ns | Five hosts were late, three of them in the first 5 s |
| 9, 2 | 4 to 36% | 29.5 s; none | 516 ns | Every host was late; crossings took up to 2.8 s, and 550 re-locks were late |

The datagram transport removed the earlier cause: in the first two runs no host was void for its crossings, whose p99 was 8 to 56 ms.
They overflowed because the gateway asked for 4 MiB, about 80 ms of its traffic, so raising `net.core.rmem_max` changed nothing. It now asks for 64 MiB, and the third run dropped no bundle.

The last two runs met machines whose hosts were oversubscribed. More machines did not help, because the steal rose to a mean of 17 to 19%.
A second of measured speed predicts that badly: at nine hosts, it gave one host 1,083 radios and another 5,337, which then had the most waiting processes.

Where the time of the second run went; the cold start's limit is 5.5 s with this protocol:

| Phase | Half done, s | 90% | All | Last host | User | Kernel | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| connect | -0.62 | -0.56 | -0.56 | 3 | 78.6% | 0.5% | 0.1% | 0.0% | 0.7% | 20.1% |
| prepare | -0.10 | 0.00 | 0.00 | 0 | 9.9% | 8.6% | 0.0% | 0.0% | 2.5% | 79.0% |
| wait | 0.00 | 0.00 | 0.00 | 5 | 0.2% | 0.0% | 0.0% | 0.0% | 0.2% | 99.6% |
| warmup | 60.00 | 60.07 | 60.07 | 0 | 34.0% | 14.4% | 2.7% | 0.0% | 4.8% | 44.1% |
| measure | 119.94 | 120.00 | 120.00 | 0 | 31.5% | 12.6% | 2.6% | 0.0% | 5.4% | 48.0% |
| stop | 120.42 | 120.60 | 120.60 | 2 | 4.3% | 17.5% | 0.8% | 0.0% | 0.9% | 76.5% |
| merge | 120.88 | 121.13 | 121.13 | 0 | 1.2% | 3.1% | 0.7% | 0.0% | 1.3% | 93.6% |
| check | 122.16 | 122.16 | 122.16 | 0 | 11.8% | 1.0% | 0.0% | 0.0% | 0.2% | 87.0% |
| Every radio locked | 9.57 | 10.68 | 10.68 | 1 |  |  |  |  |  |  |

A fifth run, of cb7493ff on six hosts with seed 3 and 3 to 10% stolen, was valid and passed: last lock at 9.4 s, transmission at 27.6 s, worst error 114 ns.

## 300,000 radios

One run of `scenarios/nation.toml` (`run`, 300 s, cb7493ff), with 4,000 relays, on 68 machines of 8 cores. **It is void**, on every host, so it does not answer question 2.
Between 1 and 24% of the CPU time was stolen, 7 to 9% on average. Host 46, with 67 relays and 3,406 radios, stalled for 25.7 s in all and had 33.8 waiting processes;
hosts 53 and 59 stalled for 7 and 11 s. Crossings took up to 5.4 s.

| Figure | Result |
|---|---|
| Violations of a safety promise | 0 |
| Late re-locks | 2,042 |
| Radios locked after 10 s | 291,917 |
| Worst locked error: before the power cut; just after it | 191 ns; 732 ns, [at a first lock](first-lock-accuracy.md) |
| Bound, p99 | 1,032 ns |
| Packets a second; busy cores | 12.1 million; about 212 |

| Phase | Half done, s | 90% | All | Last host | User | Kernel | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| connect | -2.38 | -2.24 | -2.18 | 58 | 31.2% | 0.9% | 0.1% | 0.0% | 1.0% | 66.9% |
| prepare | -1.29 | -0.80 | -0.05 | 46 | 6.4% | 11.7% | 0.1% | 0.0% | 1.1% | 80.6% |
| wait | 0.00 | 0.00 | 0.00 | 67 | 0.2% | 1.2% | 0.1% | 0.0% | 0.8% | 97.7% |
| warmup | 119.99 | 120.04 | 120.06 | 0 | 29.5% | 14.5% | 3.0% | 0.0% | 6.8% | 46.3% |
| measure | 299.94 | 299.95 | 299.99 | 0 | 28.1% | 13.8% | 2.9% | 0.0% | 9.1% | 46.1% |
| stop | 300.41 | 300.55 | 300.83 | 53 | 4.5% | 18.0% | 0.8% | 0.0% | 2.9% | 73.7% |
| merge | 306.63 | 310.99 | 312.35 | 0 | 0.4% | 1.4% | 0.2% | 0.0% | 1.2% | 96.8% |
| check | 337.68 | 337.68 | 337.68 | 0 | 10.1% | 3.9% | 0.2% | 0.0% | 1.7% | 84.1% |
| Every radio locked | 9.09 | 13.31 | 46.46 | 46 |  |  |  |  |  |  |
| Outage after crash at 150 s | 0.00 | 2.82 | 38.18 | 46 |  |  |  |  |  |  |

## Why that run was void

The first guess was a slow or oversubscribed machine. But host 46 lost only 6 to 8% to steal, and hosts that lost over 30% kept up. Its relays cost what the others' did,
and its radios 3.4 cores where 1.2 was usual. The report has about 850 more processes than the relays and radio hosts explain.

| Cause | Evidence | Change |
|---|---|---|
| Host 46 held the edge of region c. The radios there that the power cut names were under the limit of 1,024, so each ran as a daemon, which the placement did not count | About 170 µs more for each exchange, where the plan assumed 90 | Beside radio hosts, at most 8 such daemons for each core, or 64 |
| The gateway had a node's priority, among 34 waiting processes, and fell 5.4 s behind. Late packets unlock nodes, and an unlocked radio asks all three parents at the full rate, so the queue grew | 174,424 dropped bundles; all 3,406 radios of the host were unlocked for tens of seconds, three times | The gateway's thread asks for the highest priority. The sampler keeps a node's, because its lateness is the evidence of a stall |
| Hosts 53 and 59 measured fast, and got 6,271 and 5,498 radios against a mean of 4,400 | Their steal went from 2 and 0% in the warm-up to 14 and 22% | No host gets more than the median host |
| 60 relays on 8 cores polled every 9.4 ms | On one machine, 62 servers took 1.9 cores at 4 ms and 1.2 at 9.4 ms: about 80 µs a wake-up | A loaded host polls at the limit, 15.6 ms |
| Each host wrote its status to 67 others at once, which held its packets for 6.7 ms | By the limit of 10,000 writes a second | The hosts take turns. The gateway also wakes every 2 ms instead of 1, and polls TCP every 20 ms |

A fit over hosts 0 to 45 gives 9.6 ms of CPU a second for a relay and about 0.5 ms for a radio, 19 to 1. The placement assumes 11 to 1, and the slower polls bring the
relays near that, so it stays. A longer measurement of speed was not built: host 36 went from 1% steal in the warm-up to 37% after it, which no measurement before the run can show.
The gain of each change by itself on separate machines is not known. No rule that voids a run has changed.

The check on host 0 took 25 s on one core. Its loops over nodes and links now run on all cores, with the same report.

## The second attempt: questions

Host 46 ran 850 extra processes, and the 732 ns was [a first lock](first-lock-accuracy.md). With both fixed, question 2 is still open, and one more needs the same machines:

3. Does the fleet's monitoring follow 4,000 real relays through the three faults, within 600,000 series and 8 GiB?

The last run needed about 212 cores on average and more at its peaks, so this one has 72 machines of 8 cores: one for the checker and the monitoring, and four to spare in case some are oversubscribed.

## The second attempt: results

Both runs are of f6d2b1e7 (`run`), and **both are void**, though by far less than the first. No void rule changed.

| Run | Hosts | Void hosts | Last lock; transmission | Worst error | Violations |
|---|---|---|---|---|---|
| 45 s without faults, seed 7301 | 72 | 5 | 9.7 s; 27.8 s | 129 ns | None |
| 300 s with the faults and the monitoring, seed 7302 | 84 | 8 | 10.2 s (stable: 18.1 s); 28.6 s | 140 ns before the power cut, 183 ns during it, **269 ns** at a first lock after it | 210 of `relock`; none of a safety promise |

After the first, 14 machines were added, the two with the most stolen CPU were left out, and 14 others got 60% of a share. That was a poor guess: the machines that lost
15 to 18% of their CPU in the second run had lost under 3% in the first. The median machine lost 3%, and was 58% idle.

| Void because | Hosts |
|---|---|
| About 2 to 4% of the packets from other hosts took over 62.5 ms or were lost, mostly from one sender. Two of the four named senders lost 17% of their CPU, and the others 4 and 5% | 6 |
| A radio host waited for a core in the cold start's first 4.5 s | 2 |

The five late re-locks that the report lists are near the longest outages, which were on one host, which had a stall of 2.7 s in all and crossings of up to 380 ms. Their outages were up to 17 s; on all other hosts but one, under 0.5 s.
The machines' network is a tunnel in a user process, so stolen CPU delays it. That was not measured directly.

The cold start's limit is 5.5 s with this protocol, and 30,000 radios take 9.3 s. The first lock of the 96,000 radios after the power cut took up to 9.8 s.

| Phase | Half done, s | 90% | All | Last host | User | Kernel | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| connect | -1.59 | -1.53 | -1.36 | 77 | 47.7% | 1.0% | 0.2% | 0.0% | 0.4% | 50.7% |
| prepare | -0.47 | -0.26 | -0.03 | 77 | 13.7% | 19.1% | 0.2% | 0.0% | 0.6% | 66.3% |
| wait | 0.00 | 0.00 | 0.00 | 83 | 0.2% | 0.7% | 0.1% | 0.0% | 0.2% | 98.8% |
| warmup | 120.03 | 120.07 | 120.08 | 0 | 26.0% | 11.3% | 2.9% | 0.0% | 4.7% | 55.1% |
| measure | 299.97 | 299.98 | 300.00 | 0 | 24.6% | 10.4% | 2.8% | 0.0% | 3.8% | 58.3% |
| stop | 300.24 | 300.32 | 300.46 | 7 | 4.6% | 16.9% | 0.9% | 0.0% | 1.8% | 75.7% |
| merge | 306.22 | 309.89 | 310.67 | 0 | 0.6% | 1.2% | 0.2% | 0.0% | 0.4% | 97.6% |
| check | 319.19 | 319.19 | 319.19 | 0 | 25.6% | 1.8% | 0.2% | 0.0% | 0.1% | 72.4% |
| Every radio locked | 8.08 | 8.51 | 10.18 | 33 |  |  |  |  |  |  |
| Outage after crash at 150 s | 0.00 | 0.00 | 17.02 | 7 |  |  |  |  |  |  |
| Outage after crash at 210 s | 0.00 | 27.42 | 29.84 | 55 |  |  |  |  |  |  |

The lab took 213 cores for 12.2 million packets a second: 67 for servers, 121 for radios and 25 for gateways and checkers.

| The monitoring of those 4,000 real relays | Result |
|---|---|
| Series; peak memory of Prometheus and of `serve` | 569,000; 2.5 and 0.9 GiB |
| The page's data: median; slowest of 243 | 0.018 s; 0.73 s |
| The grandmaster's death to its one alert | 12.2 s |
| The power cut to its alerts | 15.9 s, but one for each of 1,331 relays |
| After the power returned | Up to 30,465 incidents, and 3,800 alerts for single radios that had already locked, from a snapshot 9 s old |

The worst gaps are now the tail of first locks, the alerts of a regional power cut, and a lab that needs every one of 84 machines to behave.

### What a valid run still needs

The first remedy is [built](#compression-and-fewer-retransmissions).

- **Six hosts were void for the packets of four senders.** Hosts 8, 10, 26 and 47 repeated 17,700 to 38,700 datagrams, and most of their receivers none. Hosts 8 and 26 lost only 4 to 5% to steal, and their own
  sampling was never 40 ms late. So the likely cause is a queue of up to 600 ms on the path, which the three requests for each gap then lengthen. A host sends about 10 MB/s, much of it the padding of event messages.
  The gateway should compress its datagrams, and repeat nothing while a path's latency is over the retention time.
- **Two hosts were void for the cold start's first 4.7 s,** in which a radio host ran for 1.8 s and waited for 2.8 s. They had about 3,800 radios each. A quarter fewer radios on each host should leave room for that peak.

## The third attempt: questions

The gateway now compresses and repeats less, and a radio's first step waits for two precise paths. Neither has run on separate machines, and one machine holds a tenth of the radios.

4. Is the run valid now, and is the worst locked error within 200 ns through the first locks after the power cut?
5. Does the power cut give one incident in place of 1,331 alerts?

Two hosts of 84 were void for the cold start's peak, so this run has 100 machines of 8 cores: 3,030 radios on each, a fifth fewer than those two had.

## Compression, and fewer retransmissions

**What the report shows.** Each of the four senders was late to one or two receivers only, and in one direction, so the queue belongs to a path. Host 49 lost about 170,000 packets of host 8, which at an estimated 13 each is 13,000 datagrams,
and host 8 repeated 38,700: three times each, to little effect. The report cannot tell whether bytes or datagrams limit such a path, so both are lowered.

| Change | What it gains by itself (`run`) |
|---|---|
| Each datagram is one independent Zstandard block, at level 1 | 384 bytes a packet become 36 with 24 relays and 1,800 radios on four hosts, and 20 in `crossing.toml`. At an MTU of 1,500, a datagram holds 17 packets instead of 3 |
| At most one write to a host in 4 ms, instead of 2 | By construction, at most 250 datagrams a second on a path beside the 10 statuses, instead of 500. With the compression, the median crossing grows from 5.4 to 7.0 ms |
| A datagram is repeated again only once a later one has passed its copy, and never while the path's round trip is over 62.5 ms | No more than one copy is in flight. Its gain apart from that of smaller datagrams was not measured |

The gateways of those four hosts take 0.30 cores instead of 0.22 for 42,000 packets a second. The decoder writes into a fixed buffer of 64,000 bytes, and `bundle_fuzzer` covers it.

`bench/hosts/tunnel.py` now has any number of hosts, and a queue of 256 packets with a rate limit on each path. Each cell is one `run` on a saturated machine, old and new at the same time.
The first row has the four hosts above, and the others `crossing.toml`.

| Tunnel | Before (f3d98d47) | After |
|---|---|---|
| MTU 1,500 | void; 39% of the packets late, p99 517 ms | pass; none late, p99 15 ms |
| 30 Mbit/s | void: silent for 10 s | pass; p99 10 ms |
| 400 datagrams a second | void: silent for 10 s | pass; p99 26 ms |
| 3% loss for each 1,500 bytes | void: silent for 10 s | pass; 0.02% lost, p99 18 ms |
| 3 ms, stalls of up to 60 ms, 0.5% loss | void for a starved radio host; 1.5% late, 1,490 repeats | void: a median over 20 ms for 4 s; 1.2% late, 112 repeats |
| The same, on a less loaded machine | pass; 0.7% late, 1,600 repeats | pass; 0.4% late, 118 repeats |

Compression does nothing against stalls, and the longer interval takes about 2 of the 20 ms that the median may have. No void rule changed.

| Not built | Why |
|---|---|
| Removing only the padding | Replies have 200 bytes of status that repeat across a relay's clients, and a signature can follow the padding |
| LZ4 | Not measured. It has no entropy coding, and the gateway's CPU time is not the limit |
| One stream with history across datagrams | A loss would delay or corrupt the later ones, as with TCP |
| A retention time of 62.5 ms, in place of the round trip | On a path with few packets, only the next status reveals a loss, up to 100 ms later |
| Rarer statuses | They are 1,000 datagrams a second among 100 hosts, but only 10 on any path, and they feed the void rules |

## The third attempt: results

Both runs are of 945c6cca (`run`, 300 s, with the faults and the monitoring), and **both are void**. No host was void for lost packets or for the cold start any more: no datagram was lost or repeated,
and a host sent 1.3 MB/s in place of 10. What remains is machines that lose a third to a half of their CPU time to other tenants.

| Hosts, seed | Stolen CPU: mean; worst host | Void hosts | Last lock; transmission | Worst error | Violations |
|---|---|---|---|---|---|
| 100, 7401 | 10%; 51% | 5: three stalled for 8 to 13 s in all, and two had a median crossing over 20 ms for 8 s | 12.0; 28.4 s | 196 ns | 8,655 of `relock`; none of a safety promise |
| The 84 of those with the least stolen CPU, 7402 | 7%; 44% | 6: five stalled, and one had slow crossings | 12.3; 28.6 s | **223 ns**, 8.7 s after the power returned | 3,455 of `relock`; none of a safety promise |

Leaving out machines failed again: in the second run, the two worst had lost 9 and 1% during the warm-up, and 44 and 37% after it. The second run's time:

| Phase | Half done, s | 90% | All | Last host | User | Kernel | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| connect | -1.76 | -1.64 | -1.59 | 45 | 43.8% | 1.0% | 0.2% | 0.0% | 1.4% | 53.6% |
| prepare | -0.77 | -0.36 | -0.03 | 36 | 13.5% | 19.9% | 0.2% | 0.0% | 1.8% | 64.7% |
| wait | 0.00 | 0.00 | 0.00 | 83 | 0.3% | 1.2% | 0.3% | 0.0% | 0.8% | 97.5% |
| warmup | 120.02 | 120.06 | 120.07 | 32 | 26.0% | 10.2% | 2.6% | 0.0% | 6.4% | 54.9% |
| measure | 299.97 | 299.98 | 300.00 | 0 | 24.5% | 9.6% | 2.5% | 0.0% | 6.8% | 56.5% |
| stop | 300.28 | 300.38 | 300.83 | 63 | 5.1% | 17.8% | 1.4% | 0.0% | 4.5% | 71.2% |
| merge | 308.49 | 314.56 | 315.80 | 0 | 0.4% | 1.4% | 0.2% | 0.0% | 1.1% | 96.9% |
| check | 324.91 | 324.91 | 324.91 | 0 | 25.2% | 2.2% | 0.3% | 0.0% | 0.4% | 71.8% |
| Every radio locked | 8.29 | 10.24 | 12.33 | 32 |  |  |  |  |  |  |
| Outage after crash at 150 s | 0.00 | 1.41 | 44.64 | 64 |  |  |  |  |  |  |
| Outage after crash at 210 s | 0.00 | 27.72 | 35.59 | 63 |  |  |  |  |  |  |

The hosts were idle for over half of the time. The longest outages were on the two hosts with the most stolen CPU.

The late re-locks were partly the product's. At any time, up to 3,000 radios, mostly 6 to 8 hops deep, held over briefly on hosts that were tenths of a second late, and so never had 10 s in lock.
Replies that were late but within their lease counted as lost; that has changed since.

The monitoring had 539,000 to 564,000 series in 3.1 GiB, and answered in at most 0.6 s. In the second run, the grandmaster's death gave its one alert after 13 s. The power cut gave at most 5 alerts for relays in place of 1,331,
but not one, and 170 incidents for 96,000 radios.

## The fourth attempt: question

6. With late replies accepted and a tighter deduction of pauses, do the brief holdovers end, and is a run of the release's code valid?

It again has 100 machines, because 84 were no better and each then has a larger share.

## The fourth attempt: a valid run

One run of 4fb7eb2d (`run`, 300 s, seed 7403, with the faults and the monitoring) on 100 machines. **It is valid, and it fails on 19 late locks.** It was not repeated.
The machines lost 8% of their CPU time on average, and two lost about half in the warm-up. That none was void is probably luck.

| Figure | Result | Required |
|---|---|---|
| Violations of a safety promise | 0 | 0 |
| `relock` | **19**, against 3,455 and 8,655 before late replies counted | 0 |
| Worst locked error | 145 ns before the power cut, and 198 ns at a first lock after it | 200 ns; the void run before gave 223 |
| Cold start: last first lock; last stable lock; transmission | 13.5 s; **46.7 s**; 28.5 s | 1.5 times that of 30,000, which take 9.4 and 27.6 s on six machines |
| The grandmaster's death | 1,807 radios held over, for at most 2.1 s | |
| The power cut of 95,882 radios, for 20 s | Back after at most 32.6 s, so 12.6 s after the power | |
| Packets a second; busy cores | 12.3 million; 219 | |

| Phase | Half done, s | 90% | All | Last host | User | Kernel | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| connect | -1.91 | -1.76 | -1.72 | 57 | 34.9% | 1.3% | 0.2% | 0.0% | 1.2% | 62.4% |
| prepare | -0.71 | -0.41 | -0.03 | 45 | 10.3% | 19.8% | 0.4% | 0.0% | 3.0% | 66.4% |
| wait | 0.00 | 0.00 | 0.00 | 99 | 0.1% | 0.7% | 0.0% | 0.0% | 0.3% | 98.9% |
| warmup | 120.02 | 120.06 | 120.08 | 15 | 21.8% | 9.8% | 2.7% | 0.0% | 8.3% | 57.3% |
| measure | 299.97 | 299.98 | 299.99 | 0 | 20.6% | 9.4% | 2.7% | 0.0% | 7.8% | 59.5% |
| stop | 300.21 | 300.26 | 300.30 | 53 | 4.3% | 17.0% | 0.9% | 0.0% | 1.9% | 75.9% |
| merge | 306.81 | 310.06 | 310.89 | 0 | 0.5% | 1.5% | 0.3% | 0.0% | 1.0% | 96.7% |
| check | 318.87 | 318.87 | 318.87 | 0 | 24.7% | 2.2% | 0.1% | 0.0% | 0.1% | 73.0% |
| Every radio locked | 8.08 | 8.64 | 13.50 | 99 |  |  |  |  |  |  |
| Outage after crash at 150 s | 0.00 | 0.30 | 2.11 | 97 |  |  |  |  |  |  |
| Outage after crash at 210 s | 0.00 | 27.08 | 32.64 | 92 |  |  |  |  |  |  |

The cold start's limit is 5.5 s with this protocol. Half of the hosts took 1.5 times that, and the last 2.5 times. The hosts were idle for 57% of the warm-up, so they waited: for the frequency checks of eight hops, and for late hosts.

The five late locks that the report lists are all in the cold start, below one relay with 802 radios at depth 6. They locked, but held over briefly again and again until 43 to 47 s.
The likely cause is a late host above them, whose pauses are deducted from the lease. That was not traced, because the report does not name each node's host.

In the last four runs with the power cut, the worst error rose by 40 to 54 ns during the cut, in the regions that kept their power. Their relays lose a standby in the third region, and so average fewer paths; that is a guess.

| The monitoring | Result |
|---|---|
| Series in Prometheus's head; its peak memory and that of `serve` | **613,000** (required: 600,000); 2.4 and 0.9 GiB |
| The page's data: median; slowest of 248 | 0.02 s; 0.8 s |
| The grandmaster's death to its one alert | 19 s |
| The power cut | 4 incidents and at most 5 alerts while it lasted. On the power's return, 34,247 incidents for one refresh, and up to 59 alerts for single radios 45 s later |

Mock relays without faults have 424,000 series. The head also counts series that have ended, and each relay names up to 8 unlocked radios in each scrape, which probably makes the difference.

## The released code: question

7. Two small fixes to the daemon followed, of a lease after a first lock and of a cover's rates. Do the results hold with them, on another seed? It is one run on 100 machines, whatever its verdict.

The run is of f315e0c7, with seed 7404. **It is void:** crossings were slow, or the machine stalled, on 14 hosts, the worst of which lost 48% of their CPU time. It has no violation of a safety promise and 799 of `relock`.
The last first lock was at 11.9 s, the last stable one at 55.5 s, and transmission at 30.6 s. The worst error was 142 ns before the power cut and **208 ns** 9 s after the power returned. Prometheus had 559,000 series.

| Phase | Half done, s | 90% | All | Last host | User | Kernel | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| connect | -1.82 | -1.71 | -1.61 | 66 | 42.0% | 1.3% | 0.2% | 0.0% | 2.3% | 54.2% |
| prepare | -0.72 | -0.47 | -0.04 | 66 | 9.9% | 19.3% | 0.4% | 0.0% | 4.4% | 66.0% |
| wait | 0.00 | 0.00 | 0.00 | 99 | 0.1% | 0.6% | 0.1% | 0.0% | 0.4% | 98.8% |
| warmup | 120.02 | 120.06 | 120.09 | 0 | 18.5% | 8.6% | 2.6% | 0.0% | 9.9% | 60.4% |
| measure | 299.97 | 299.97 | 299.99 | 0 | 17.6% | 8.3% | 2.6% | 0.0% | 10.0% | 61.6% |
| stop | 300.19 | 300.26 | 300.73 | 93 | 4.1% | 16.5% | 1.0% | 0.0% | 8.1% | 70.4% |
| merge | 308.65 | 316.00 | 317.43 | 0 | 0.4% | 1.3% | 0.3% | 0.0% | 1.8% | 96.3% |
| check | 326.42 | 326.42 | 326.42 | 0 | 25.0% | 2.2% | 0.2% | 0.0% | 0.5% | 72.1% |
| Every radio locked | 8.14 | 9.51 | 11.90 | 67 |  |  |  |  |  |  |
| Outage after crash at 150 s | 0.21 | 3.63 | 28.13 | 77 |  |  |  |  |  |  |
| Outage after crash at 210 s | 0.00 | 27.51 | 29.79 | 91 |  |  |  |  |  |  |

The four runs since the first-lock changes gave 196, 223, 198 and 208 ns, so the 200 ns is at the edge of what the design gives at this size, and not met reliably. Deep radios that keep their power reach 183 to 195 ns during the cut,
which leaves a first lock no margin. What stands in the way of a clean run is the lease at depth 8 on late machines, and that rise during the cut, which is not traced.
