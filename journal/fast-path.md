# The fast path

A relay core served about as many clients as chronyd, and 87% of an exchange was the kernel's UDP path. All figures are
`run`, over veth with software timestamps, on a 32-vCPU Xeon virtual machine (1.25 MiB of L2 a core) with Linux 7.3.

## The filter

| Question | Options | Choice |
|---|---|---|
| How requests skip IP input | An `AF_PACKET` ring (`raw_requests`) still pays for IP input, because the UDP socket drops its copy last. XDP has receive timestamps in five drivers. A tc program sees every driver's | tc |
| How it is attached | A tcx link ends with its process, but needs Linux 6.6, and Debian 12 has 6.1. Using both doubles the code, and the test machine would run only the newer one | `cls_bpf` everywhere, with a lease of 0.9 s that each poll renews |
| How the firewall applies | One sequenceId in 17 through UDP took 7.5 s at 16 Hz, and a minute at 2 Hz | A permit of 1.5 to 1.85 s from a request that came through UDP |
| Who gets a permit | Any sender of a request would let a flood fill the table, and let forged plaintext past an IPsec policy | Only an address to which the UDP socket has recently sent a plain frame |
| What a full ring does | Dropping is cheaper, but loses requests in a stall of 40 ms | The request takes the UDP socket |
| `raw_frames = false` in an old file | It could mean "never", but it is also what 0.7.0 did by default | Ignored; `fast_path = false` is the switch |

- The default excludes loopback addresses and interfaces. They have no remote clients, and the lab and most system tests run
  there, in the host's namespace. `fast_path = true` lifts that, so tests can run on the loopback of their own namespace.
- A second daemon with the same configuration would have replaced the first one's filter, and removed it when its bind
  failed. So a start replaces a filter only once it holds the ports.
- BPF reads the host's monotonic clock. In a time namespace that is ahead, permits would have lasted for its offset.
- A frame that a full queue dropped used to turn the ring off for 1 s, which doubles the cost of a server that may be at
  90%. 4 ms still sent 42% of the frames through UDP in a split run with many drops, so only the rest of its batch does now. veth stamps such a frame, so its identifier is recorded as used before the counter restarts.

Wrong guesses: the verifier rejected `hardware ? skb->hwtstamp : skb->tstamp`, which clang turns into a computed offset. It
accepted a read of padding on the stack as root, and rejected it with only `CAP_BPF` and `CAP_NET_ADMIN`.
Debian 12's Linux 6.1 then rejected two more versions that 7.3 loads, for stores of less than 8 bytes to the stack. The
program now hashes the headers in registers.

## Where the time goes

µs of the server's core for one short exchange, at 3,000 to 7,000 clients, on a host that other builds were saturating.
The limit is a prototype with the same kernel path, but no clock, admission, firewall check or checksum.

| | Plain veth | Split |
|---|---|---|
| chronyd | 12.3 | 13.8 |
| 0.7.0 | 10.0 | 12.3 |
| Filter and ring, with an LRU hash of permits | 7.1 | About 8.5 |
| Limit | 4.3 | 6.3 |

On a quieter EPYC machine, the version with the changes below took 5.5 to 7.3 µs on plain veth and 6.0 to 6.3 split, beside
chronyd's 11.6 to 12.5 and 14.2 to 15.3. That is within twice the limit. The core computes and never waits: about 80% is the
kernel and 20% the daemon, where no function has more than 1.2%. The slowest 1% of replies take 5 ms, which is the poll
interval and the dither. The last ones wait for the host, or for a backlog once the cost rises by more than the headroom.

Timing was too noisy to give each change's gain, so these are shares of the core in `perf`:

| Change | Before | After |
|---|---|---|
| Permits in a mapped array, one line for a flow, instead of an LRU hash | About 3% for lookups and 2% for updates | 2.2% for the whole program, 0.3% for updates |
| Grantees prefetched in three passes, with an exchange in two aligned lines | 3.8 to 4.5% | 2.4% |
| Ring slots of 512 bytes, prefetched with the next hop when a message is queued | 3.9% | 2.0% |
| Reply template | 2.1% | 0.6% |
| HMAC with stored digest states, and a prefetch of the replay state | 17% in libcrypto, 5.7% in the replay table | Not profiled; a signed exchange takes about 1 µs more than a plain one |

One line for a client was not built: an exchange needs 116 bytes, and the second line is prefetched with the first.

What stands in the way: the copy of each 410-byte request into a 4 MiB ring misses the cache (7% of the core, split), and one
exchange in 27 takes the cold UDP path. Leaving out a request's zero padding would shrink the first.

## Capacity

Two benchmarks of three runs each, with `--duration-s 3`, on 32-vCPU EPYC machines. The searches ran side by side on separate
cores, not in turn. In the second, the vCPUs waited 136 to 296 s a run for their host, against 1 s in the first.

| Clients on a core, at the defaults | First | Second |
|---|---|---|
| Native, plain veth | 7,875; 9,500; 7,750 | 7,375; 7,625; 2,937 |
| chronyd | 4,781; 5,062; 5,156 | 3,843; 4,687; 4,125 |
| Native, split | 7,000 passed and 8,000 failed, in each; the searches timed out | 3,937; 6,375; 3,937 |
| chronyd, split | 4,312; 3,656; 3,281 | 3,468; 3,468; 3,187 |
| Standard | 3,562; 3,937; 2,937 | |
| ptp4l, at any latency | 1,875; 2,125; 1,875 | |
| Signed (SHA256-128) | 6,375; 7,750; 6,875 | |
| Signed, 0.7.0 | 3,937; 4,750; 4,375 | |
| Four workers | | 22,000; 6,875; 15,000 |

One failed trial decides a search, and the relay has a latency limit that chronyd lacks. The first trial of every search
also ran while all the others did, at up to 30% more cost. Neither benchmark has the reply template.

Four workers failed five trials by invalid replies, three of them at 60 to 70% of their cores. An idle worker took no cross
timestamps, so its first transmit times were widened by 500 ppm of its idle time: 1.27 ms early, which is sound, but beyond
the generator's tolerance. Each load sample now takes one.

## The CPU limit

In the second benchmark, `overload --clients 12000` at 90% cancelled no grant and kept the lock in all 15 trials. Four
completed less than 99.9% of their exchanges (99.85, 93, 92 and 66%), while the host withheld more than the headroom. Unlike
in 0.6.0, receive work now counts, and the limit recovers within 25 s.

Software interrupts in `/proc/stat` were no use: on plain veth they are inside the thread's own time, and a NAPI thread counts
as system time. So the meter takes the core's kernel time less the thread's, and at most half of the thread's time.

## Independent test

Real daemons on veth, with software timestamps. Two defects, both fixed:

| Defect | Cause | Before | After |
|---|---|---|---|
| An output rule for one of two clients behind an address never applied | Next hops were keyed by address, so the other client renewed the entry | 65 replies in 4 s | None. The key has the event port |
| A queue that keeps dropping took away nearly all transmit timestamps | Each drop restarts the identifiers and leaves one pending. Each reuse extends its timeout, and the ring's reports had no frame to tell the packets apart | With 8% dropped by `tbf`: 45, 19 and 11% of replies stamped in successive 8 s, against 92% on UDP | 94, 92 and 92%. After a drop, reports have their frames, as on UDP |

The payload digest that this needs takes 85 ns for 376 bytes in a microbenchmark, or 1.4% of an exchange. Capacity was not measured again.
Not restarting the counter after `ENOBUFS` would be cheaper. But a failed allocation gives the same error without consuming an
identifier, and every later timestamp would then be another packet's.

Three tests were weaker than their names. The firewall test waited up to 60 s for holdover after its 2 s, the test of repeated
failures accepted the loss of half of the timestamps, and the size limit of a record was no longer tested at its boundary.

What held: 0.7.0 and ptp4l clients over IPv4 and IPv6; signed clients at a poll interval of 50 ms; a bridge and a macvlan, with a
new MAC address and a link that goes down; two daemons on an interface; other ingress filters; a deleted queueing discipline, also
with only the unit's user and capabilities; a deleted and recreated interface, at which the daemon exits for a restart; reloads
that move clients between four workers, or remove them; 1,000 wrong checksums, all counted as malformed; and 20,000 truncated,
fragmented or altered frames. The test kernel has no VLAN or bonding driver, and no device with hardware timestamps.

A third defect was fixed later. A poll read the socket before the ring, so 1,200 unsigned copies a second of a client's request,
too long for the ring, used up its rate limit before its own requests were read, and it entered holdover. On UDP, or with copies
that fit the ring, it kept about 40% of its replies. Each poll now reads the ring first, and the client stays locked.
Merging the two by timestamp would give UDP's exact order, but needs partly consumed batches. Revoking the permit at an oversized
request would miss fragments and IP options. The opposite starvation needs a client on the socket while copies reach the ring, but
both have the same permit.

## Capacity with the reply template

`run`: 0.7.0 and cef7be5f alternately, three times each, on a 32-vCPU EPYC machine. The vCPUs waited 3, 1 and 28 s for their host in
the new runs, and 0.2 s at most in the old. Every search ended, and no trial had an invalid reply.

Each search is `taskset -c CPUS ./run bench capacity MEASUREMENT --search KEY --duration-s 3`. The six one-core searches ran side by side, and four workers
then ran alone. 0.7.0 has no `--search`, so its binaries ran under the present `bench/capacity/run`, through `SYNCTREE_BUILD_DIRECTORY`, two searches at a time.

| Search | Measurement and key | CPUs | Clients | Median | 0.7.0 |
|---|---|---|---|---|---|
| Native | `defaults`, `synctree_clients_at_default_cpu_limit` | 0-4 | 7,875; 7,750; 7,625 | 7,750 | 5,500; 5,625; 5,250 |
| Standard | `defaults`, `standard_clients_at_default_cpu_limit` | 5-9 | 3,937; 3,562; 3,562 | 3,562 | 2,750; 2,437; 2,437 |
| chronyd | `peers`, `chronyd_clients` | 10-14 | 5,156; 4,781; 3,656 | 4,781 | |
| ptp4l | `peers`, `ptp4l_clients_without_latency_limit` | 15-18 | 2,062; 1,781; 1,531 | 1,781 | |
| chronyd, split | `split`, `split_chronyd_clients` | 19-24 | 4,312; 3,468; 3,281 | 3,468 | |
| Native, split | `split`, `split_clients` | 25-31 | 5,875; 6,875; 6,750 | 6,750 | |
| Four workers | As native, with `--cores=4` | 0-31 | 31,500; 31,000; 29,500 | 31,000 | |

| Ratio | Each run | Of the medians | Required |
|---|---|---|---|
| Native over chronyd, split | 1.36; 1.98; 2.06 | 1.95 | 2.0, missed |
| Native over chronyd, plain veth | 1.53; 1.62; 2.09 | 1.62 | 1.7, missed |
| Standard over ptp4l | 1.91; 2.00; 2.33 | 2.00 | 1.8 |
| Four workers over one | 4.00; 4.00; 3.87 | 4.00 | 3.3 |

| µs of an exchange in the last trial that passed | Run 1 | 2 | 3 |
|---|---|---|---|
| Native (its share of the core) | 5.9 (74%) | 5.6 (69%) | 6.7 (82%) |
| Native, 0.7.0 | 8.9 | 8.7 | 8.4 |
| chronyd | 11.8 | 11.7 | 16.7 |
| Native, split | 7.2 (67%) | 6.8 (75%) | 7.7 (83%) |
| chronyd, split | 13.6 | 14.6 | 18.9 |
| Four workers | 6.5 | 6.5 | 6.2 |

- An exchange costs 1.9 to 2.5 times less than chronyd's, but the relay's searches ended at 67 to 83% of the core, and chronyd's at 81 to 99%.
- Every native search failed its first trial, of 8,000 clients, which caps its result. On plain veth not all clients were granted, at 6.6 to 8.2 µs an exchange. The cost
  then fell in later trials, so searches in turn may give more. That was not measured.
- For the same reason, 4.0 may overstate the scaling: only the one-worker search shared the machine. Four workers failed 32,000 by latency alone in two runs.
- In 7 of ptp4l's failed trials it used no CPU time, as low as 1,750 clients. The cause is not traced; in the trials that passed last it used 87 to 94% of its core.

## Padding, stacked interfaces and replies from the kernel

An unsigned request without a report now takes 136 bytes of the ring instead of 464. The daemon restores the padding as zeros, so a checksum that the NIC
has not verified is still checked. Signed requests are copied whole, because their check value covers the padding. The grantee still has two cache lines:
the second is prefetched with the first, and all of the table's prefetching was 2.4% of the core.

`run`, three runs on a 32-vCPU EPYC machine at default settings, with `--duration-s 3`. Each relay trial alternated with one of chronyd, and the two topologies
ran side by side. No reply was invalid. The previous version was not run beside it, so the gain of the shorter record alone is unknown.

| | Relay | chronyd | Ratio of the medians | Required |
|---|---|---|---|---|
| Split | 8,250; 7,625; 6,875 | 4,406; 4,406; 4,031 | 1.73 | 2.0, missed |
| Plain veth | 8,375; 7,875; 9,000 | 5,343; 5,343; 4,406 | 1.57 | 1.7, missed |

The relay's medians are 13% and 8% above the last ones, and chronyd's 27% and 12%, so the earlier 1.95 owed something to a slow chronyd. What stands in the way:

- An exchange costs 6.7 to 6.8 µs split and 5.9 to 6.7 on plain veth, against chronyd's 13.1 and 11.2. That is a ratio of 1.95 and 1.7 at equal shares of the core.
  But chronyd may use the whole core at any latency, and the relay's last passing trials used 74 to 90%.
- Three split trials completed every exchange and failed only the 10 ms latency limit, at 79 to 90% of the core.
- In `perf` on plain veth, the kernel has 76% and the daemon 23%. Twice chronyd needs about 5.6 µs split, so most of the daemon's share would have to go.

That profile also showed 4.1% in the lookup of the next hop: GCC had removed its prefetch, as a call without effect. With the prefetch, the lookup takes 1.1%, and the
function that prefetches 1.3%. Capacity was not measured again.

On Debian 12's Linux 6.1, under emulation, a radio locks through the fast path on a VLAN, an active-backup bond and a VLAN on that bond, also across
failovers. The package test repeats the last two. Hardware timestamps on either are untested.

`./run bench capacity kernel-replies --clients 4000 --duration-s 3` (`run`, split, alternately, on a host that builds were saturating, so both lost 2 to 5% of
their exchanges in veth's rings):

| µs of an exchange | Run 1 | 2 | 3 |
|---|---|---|---|
| The daemon | 8.9 | 8.3 | 8.5 |
| A BPF program answers seven in eight, and a relay on UDP the rest | 4.1 | 4.5 | 5.0 |

That halves the cost, and is not shipped: its replies cannot be signed, dithered, stamped by a NIC or checked against a jump of the PHC. In the first run, 166 of them had
a time outside the generator's tolerance of 100 µs. We did not trace that; the program converts clocks by offsets that a preempted relay can measure wrongly.
