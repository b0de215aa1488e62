# Transmit timestamps

A lost transmit timestamp costs one sample. One that is matched to the wrong packet can give a delay
below the true delay, which breaks the bound.

## Matching

| Option | Result |
|---|---|
| Wait for each timestamp after its send | One lost timestamp stalls every client. ptp4l at 2,000 clients completed no exchange (`run`) |
| `SCM_TS_OPT_ID`, an identifier chosen for each send | Exact, but needs Linux 6.13; Debian 12 has 6.1 |
| Match the looped-back payload | Not available to an unprivileged process when `tstamp_allow_data` is 0 |
| Mirror the socket's `OPT_ID` counter | Chosen |

The mirror is exact until a send fails, which may or may not have consumed an identifier. The daemon
then restarts the counter. Packets in flight keep their old identifiers, for up to 3 s while they
wait for ARP, so an identifier that two pending packets share is matched to neither.

That alone is not enough. One unroutable parent would restart the counter several times a second,
and each lost timestamp would then disable one of the few identifiers in use. So packets to a failing
destination request no timestamp; see [failed sends](bugs/failed-sends-mismatch-timestamps.md).

## One slot

igb and i40e hold one pending timestamp. With `transmit_timestamp_slot_count`, event packets queue
until the slot is free. A fixed count is off by default because it removes batching: over veth, where the
timestamp is immediate, capacity falls from 5,000 to 3,000 clients, and from about 1,800 to 1,218
standard clients (`run`, `./run bench capacity relay --timestamp-slots 1`).

Later runs gave 1,968 to 2,562, which looked like a regression. Alternating runs on one 8-vCPU machine
(`--duration-s 3`) show none. The relay slept between packets even when the slot was free again, so the
figure followed the host's wake-up latency. It now sleeps only while the slot is occupied.

| Version | synctree clients | Standard clients |
|---|---|---|
| The server of 0.1.0 | 2,812, 2,500, 2,437 | 1,718, 1,843, 2,000 |
| 0.2.0 | 2,687, 2,812, 3,000 | 2,000, 2,125, 2,062 |
| No sleep while the slot is free | 5,000, 4,875, 5,375 | 2,625, 2,750, 2,750 |

Two other runs of 0.2.0 on that machine gave 2,812 and 1,968. A NIC whose timestamp arrives after the send
has returned gains little from the change.

In the lab (`run`, before that change, one relay and one grandmaster with one slot each, on a host with more runnable
threads than cores):

| Timestamp latency | Radios | `exchange_ratio` |
|---|---|---|
| 25 µs | 100, 400, 600 | 0.999, 0.956, 0.921 |
| 100 µs | 250, 350 | 0.999, 0.954 |
| 1 ms | 45 | 0.999 |

Every radio stayed locked and no promise was violated. The first row is far below the limit that the
latency sets. The daemon sleeps between two packets, so we attribute that to scheduling delay; it
was not repeated on an idle host.

## Measuring the slots

With the slot count left at its default, a radio on igb lost every timestamp of its standby.

| Option | Result |
|---|---|
| One slot by default | Rejected by analysis: a NIC with many would serve one packet for each wake-up |
| A table of drivers | Rejected: bnxt has one slot in Linux 6.1 and four in 6.12 |
| Lower the count when a timestamp times out | Rejected by analysis: a packet that waits for ARP looks the same |
| Also request a software timestamp | Chosen. The kernel omits it for a packet that the driver has claimed, so its arrival means that no slot was free. It also makes kernels before 6.1.72 number the packet |

macb claims a packet only after its software timestamp. One packet with both timestamps therefore
switches the measurement off.

The throughput is measured while packets wait. In `run` of `scenarios/nic-timestamp-rate.toml`, 200
radios prefer a relay that gives one timestamp each 600 µs. All had locked, spread over the relays, after 9.6 s.

## More radios than timestamps

With a timestamp for every reply, that relay admitted 83 radios.

| Option | Result |
|---|---|
| Replies in a train: the first is stamped, and its time is the earliest transmit time of the rest | Rejected by analysis, not built. It is sound only if no reply overtakes the first. A wait for ARP, a flow-hashed transmit queue and fq_codel each reorder packets to different clients, and a socket cannot see that. A later time than the true one breaks the bound. Each frame also adds 350 ns at 10 Gbit/s, so only the first few of a train would narrow anything |
| A lower granted rate | Not built: it also thins the upstream samples, and slows the lease and the detection of a failure |
| Stamp a share of the replies to radios | Chosen. An unstamped reply gives no downstream sample, so it needs no assumption and no change of the client |

`run` of `scenarios/nic-timestamp-share.toml`, once each, on a loaded machine:

| Radios | Share stamped (calculated) | `usable_ratio` | `bound_p99_ns` | Worst error, ns | `all_locked_s` |
|---|---|---|---|---|---|
| 400 | 0.22 | 1 | 663 | 125 | 19.2 |
| 600 | 0.15 | 1 | 750 | 128 | 21.7 |
| 1,730, with the minimum share lowered to 1/32 | 0.05 | 0.9939 | 1,390 | 138 | 47.8, and one `relock` violation |

The share stops at one in eight, because a gap of more than ten exchanges ends a survey's run, and the server
does not know which of its clients survey. Radios that start together would all be stamped in the same round,
so each grantee's credit has its own phase. The share follows the demand of the last 250 ms, and a token bucket
covers a failover within that time.

## More than 600 radios

The limit was the minimum share, which only a survey needs. Each step below adds to the one before. `run` with
1,730 radios, where a radio gets one timestamp in 20:

| Version | Seeds | `usable_ratio` | `bound_p99_ns` | `all_locked_s` | `relock` violations |
|---|---|---|---|---|---|
| The session item says that a link has no survey, and its minimum is then 1/24. The periodic Follow_Up waits for a stamped reply, instead of taking 15% of the timestamps out of turn. The credit has 16 bits, because 8 lost up to 8% of the share | 1, 2 | 0.9958, 0.9956 | 1,321, 1,319 | 51.9, 46.9 | 0, 1 |
| A radio that cannot lock yet says so in its Delay_Req, and gets more | 2, 3, 4 | 0.9955, 0.9963, 0.9972 | 1,318, 1,297, 1,241 | 26.8, 32.0, 41.5 | 0, 0, 0 |

Only 16% of the replies on an access link pass without a queue. At 0.8 timestamps a second, a radio goes 30 s without such
a sample 2% of the time, so among 1,730 some miss the re-lock deadline. That is the real limit. The flag is in the
Delay_Req and reserves nothing: in the session item it would add a grant request to each lock, and with a reserved
share, the loss of the grandmaster would cancel more than half of the radios. Acquiring radios get at most half of
what the minimum shares leave, so those that can never lock do not push the others to the minimum.

## Software timestamps

The kernel stamps packets on `CLOCK_REALTIME`, which the host may steer, and estimation needs an
unsteered clock. Subtracting the current offset to `CLOCK_MONOTONIC_RAW` is wrong by the frequency
correction times the timestamp's age: 1.9 µs at 30 ppm for a radio that reads it 62 ms later. A
worst-case margin is useless, because the kernel allows slews of 10%.

So the daemon interpolates between cross-timestamps. The deviation of each from the previous trend
bounds the error that a step, a slew or a frequency change can cause. That margin is added to
receive times and subtracted from transmit times, where it acts as queueing delay. Property tests
cover steps up to 100 s and slews up to 10%. Two adjustments that cancel between two
cross-timestamps are not seen.

A grandmaster first used `CLOCK_REALTIME` as its oscillator. A leap second would have stepped it, so
it uses `CLOCK_MONOTONIC`, which has the same rate and no steps.
