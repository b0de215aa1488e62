# Rates that follow the need

## The problem

On queueing links, most of a bound's excess over the declared limits is the wait for a packet near the floor, and more packets shorten it.
cold-front with real slack was usable 0.2 of the time, and commissioned chain-9 0.03. Eight times the rate everywhere would cost carrier
eight times its packets for 2% of its p99.

## The design

Two independent questions decide, and the server then grants only what is spare.

**Does a bound need it?** The ratio of a node's bounds to 1.5 µs, 100 ppb and the phase budget, where a limit that is over 2.5 times away does not count.
A client states the ratio in three levels. A relay passes on its active clients' high level without a dwell of its own, because dwells would add up along a chain.

**Would this link narrow?** `RateGainMeter` tracks each edge of the link's phase interval twice, from the even and from the odd samples. Half their distance is what
halving the rate would cost.

| Other measure | Why not |
|---|---|
| Radius less that of an unqueued exchange | It counts a standing queue, which no rate narrows, and needs the true floor |
| The same against the recent lowest round trip | It is negative on chain-9, where the two directions' minima beat any single exchange |
| Raise, and compare the bound | Bursts move the bound more than a doubling does |

## Figures

`simulate`; ratios are means. 0.7.0's behaviour is from two seeds, and so is the column for the rates alone.

| Scenario | Figure | Fixed rates | Rates alone | With centering, ten seeds |
|---|---|---|---|---|
| cold-front, 81 ns + 160 ppm of slack, an hour of survey | Usable; transmit | 0.21; 0.11 | 1.00; 0.81 | 1.00; 0.88 |
| cold-front, 50 ns | Usable; transmit | 0.66; 0.47 | 1.00; 0.91 | 1.00; 0.94 |
| chain-9, commissioned, 50 ns | Usable | 0.03 | 0.97 | 0.988 |
| G.8261 case 12, 50 ns | Usable; worst error | 0.34; 248 ns | 0.60; 414 ns | 0.982; 1,341 ns |
| hard-links, 50 ns | Transmit | 0.53 | 0.89 | 0.967 |

The nine-hop surveyed chain with kernel timestamps now locks throughout. It was mostly unlocked.

### A radio's threshold

carrier with 81 ns + 160 ppm of slack and no survey, 768 radios, one seed each. A seventh of its radios are near 1.5 µs, on links that gain 12 to 20 ns.

| A radio raises its rate | Radios' exchanges | `bound_p99_ns` |
|---|---|---|
| Never | 1 | 1,471 |
| From 90% of the limit, for 6 ns | 2.05 | 1,442 |
| From 90%, for 12 ns | 1.18 | 1,456 |
| From 90% for 36 ns, and from 100% for 12 ns, which ships | 1.01 | 1,450 |

72 of the 400 relays go to 128 Hz. That is 14,000 packets a second: 1.2% of the full-size network's, but 18% with 768 radios.

## Wrong guesses

- A threshold of 6 ns also raised links without jitter: a wide declared asymmetry widens the rate interval, so one period of growth is that much.
- With a 30 s dwell from the start, each radio's wide first bound made all relays above it raise their rates. A link under 30 s old now has no dwell.
- Four lost replies at 128 Hz are 31 ms, which would make a short pause a failover. Silence is now timed at the configured rate.

## Centering

Centering the time with only the ordinary 16 s slew needed a target of 1,200 ns for case 12 (0.98; 0.79 at 1,400 ns). Letting a jittery link move by more than
800 ns gained 0.02 on two seeds, and was dropped. For the frequency, on cold-front with four seeds:

| Design | Transmit | Worst error |
|---|---|---|
| None | 0.83 | 138 ns |
| A slew to 92 ppb, for up to 250 ns | 0.90 | 377 ns |
| A slew to 99 ppb, which ships | 0.95 | 327 ns |
| The same for up to 400 ns | 0.96 | 425 ns |
| A shifted rate, `bench/alternatives/rate-centering.patch` | 0.97 | 434 ns |

The shifted rate would outlast a stopped daemon, and the slew does not. The margin of 1 ppb was not measured on a steered PHC, whose fine correction can be 4 ppb.

## What it costs, and what it does not fix

- Narrower sets dispute a silent 39 ppb step at three points in turn. In commissioned chain-9 the lock then took 32 to 46 s in four of six seeds, against 16 to 27 s
  ([since mostly fixed](bugs/late-miss-repeats-horizon.md)). The false frequency bounds fell from four seeds to two.
- Bursts of two minutes: usable 0.64 to 0.67 on one seed. A burst of up to 2 ms leaves one packet in 2,000 within 1 µs of the floor.
- Depth 16 on fibre: the median bound falls from 1,672 to 1,629 ns. The declared limits alone exceed 1.5 µs.

## Independent tests

`run`, 200 s with 8 µs of jitter on each link, and quiet links from 100 s. Every promise held.

| Servers | Rates |
|---|---|
| 0.7.0, with a crash | Clients reach 128 Hz, and radios are back at 16 Hz within 85 s of the load's end. The old relay keeps its own rate |
| Three workers, with a crash | The same, and the need of a worker's client raises the relay's rate |
| ptp4l | Radios rise and return. The relay stays at 128 Hz while its radio has a need. The probable cause is a third party's wider oscillator limits, which keep the gain above the 4 ns that hold a rate |
| `nic = "ice"`, 60 radios, 40 with a need | The radios get 1.11 times their rate, and none falls below 0.98 |

`simulate`:

| Case | Result |
|---|---|
| carrier, `radio_scale=0.1`, once locked | 172,525 packets a second, against 171,642 before the rates: 0.5% more |
| A partition, or a grandmaster in a holdover that is not healthy | No rate rises. After the partition, one relay is at 128 Hz for a minute |
| A healthy holdover in which all bounds grow to 3.7 µs | The radios' mean rate doubles from 1.5 µs on, although no rate brings such a bound back. It returns after the outage |

A G.8275.1 client port ignores the requested rate, by its code. No test has queues that are correlated between packets 8 ms apart, under a radio's survey.

The lab first left a relay's raised rate out of `max_relay_rate_share` whenever any node had a need, which in a large network is always.
It now needs one of that relay or of a node that followed it. `own-step-lowers-floor` misses `relock` at most once on eleven seeds, so its ceiling is 1 again.
`bound-near-budget` needed another seed because it fails on 1 of 10 seeds, against 10 of 10 at fixed rates.

## A faster return

A radio that has used up its 250 ns is muted until it has slewed back. That took the tracking slew, 10 to 16 ppb, so a mean excess of 7 ppb muted it for 40% of the time.
The return now takes 38 ppb. Seeds 773001 to 773010:

| `transmit_ratio`, mean and worst | cold-front | With real slack | Worst frequency error |
|---|---|---|---|
| Before | 0.945; 0.820 | 0.853; 0.701 | 25 ppb, on five seeds |
| The return at 38 ppb | 0.976; 0.920 | 0.938; 0.860 | 47 ppb |

The excess is inherent. A set of width w, under a drift d and a limit D, leaves rates up to sqrt(2 w (D + d)) behind the true one: 101 ppb for 2,100 ns, 0.83 and 1.6 ppb/s.
A faster return would break the carrier's 50 ppb while locked.

## Long bursts

In bursts of two minutes and up to 2 ms, radios stayed at 16 Hz with bounds of 2 to 4 µs. The meter shows a gain only once a sample has reached an edge, and until then both edges grow alike.

Such a burst differs from a standing queue in each second: the least distances of the even and of the odd samples from the edge differ by a factor of two or more, two times in three.
The meter then takes the edge's growth as the gain. From 100 ns of gain and 60% of a limit, the link goes to 128 Hz at once, and the standbys to the base rate, which their servers have reserved.

| Four levels of six relays on fibre without jitter, bursts 80% of the time, four seeds | `transmit_ratio` | Seeds with a late lock | Packets a second |
|---|---|---|---|
| Before | 0.969 | 2 | 3,971 |
| With both changes | 0.977 | 0 | 4,816 |
| Before, with every radio always at 128 Hz: what rates can give | 0.984 | 0 | 5,423 |

The first version also did that on a young link, whose wide rate interval looks like growth. carrier then sent 2.5 times the packets in its first 50 s, so the link must be 30 s old.
It also counted the hidden gain in ordinary bursts of a few seconds, which cost carrier 3.3% more packets at 2% of its radios for 2 ns of its p99. So the edge must be 15 s old too.

## Independent test of the return and of long bursts

On 28 further runs of cold-front, with a reversing front or a radio that ramps by 1 ppb/s, the worst frequency error while locked was 46 ppb within the limits, and 48 ppb just beyond the drift limit.
No `frequency` bound was false. The return at 38 ppb happens only while the radio is muted; while it transmits, the return is at most 8 ppb, and its bound includes that.
With real daemons (`run`), bursts of up to two minutes gave 4.2 times the configured exchanges, a `transmit_ratio` of 0.91 and no violation.
