# The CPU time of a full-size live run

**Problem.** Release 0.5.0 needed 25.5 of 32 cores for carrier. The target was 22, and the goal 16, with the same
node code, sockets and rates. All figures are `run`, on EPYC VMs whose hosts have other tenants.

## Method

The host matters more than any change: within one hour, one binary took from 1.84 to 3.30 cores for the same
eighth of carrier (51 relays, 3,698 radios) on the same VM. So variants ran at the same time. Either two such
networks shared 8 vCPUs, where equal variants agree within 0.5%, or all processes of one run switched variants
about once a second through a shared flag. CPU time is from `/proc/PID/schedstat`, after the radios had locked.

## Profile

Cores at full size after start-up, from `perf record -a` on one 32-vCPU machine:

| | 0.5.0 | With the first five changes below |
|---|---|---|
| Radio hosts: kernel | 7.4 | 7.2 |
| Radio hosts: node and runtime | 6.5 | 5.7, of which 0.7 is the prefetch |
| Radio hosts: device | 2.5 | 1.6 |
| Servers: kernel | 5.9 | 6.3 |
| Servers: node and runtime | 1.1 | 1.1 |
| Servers: device | 1.1 | 1.0 |
| Sampler and checker | 0.7 | 0.4 |
| libc, libm, vDSO and the rest | 1.8 | 1.4 |

## Roofline

carrier has 585,000 exchanges a second. Each is two datagrams of 376 bytes through loopback.

| Cost of an exchange | µs | Cores |
|---|---|---|
| Two sends and two receives, in a loop on one core with two sockets | 11 | 6.4 |
| The same over 20,000 sockets | 13 | 7.7 |
| The kernel in the live run, with wake-ups and all cores busy | 23 | 13.4 |

A send takes 4 µs with warm caches, under retpolines and the Safe RET mitigation. A radio already makes only
two system calls in a usual tick, and 16 cores would leave 2.6 for all user code.

A dependent load from cold memory takes 490 to 670 ns in these VMs, or 330 to 400 ns on huge pages. A radio has
44 KB, all of it cold at each tick. Prefetching 40 KB takes 1 to 1.4 µs, the time of three misses.

## Options

Each gain is a share of the whole run's CPU time, on 8 vCPUs (Zen 5).

| Change, by itself | Gain | Kept |
|---|---|---|
| Prefetch a radio's arena before its tick | 6 to 7% | Yes |
| That arena on huge pages, and a scan of deadlines in place of the timer heap | About 2%, by subtraction | Yes |
| The sampler prefetches two nodes ahead | 1.9% | Yes |
| Device: prefetch a batch's link models; then ranges of peers, reused payloads, one mutex, a monotonic read without the oscillator, and `sendto` for one datagram | 1%; then 3.2% | Yes |
| 500 radios in a host instead of 250. A wake-up costs a host about 170 µs of cold code and page tables | 2.7% | Yes |
| Link-time optimization of the device | 1.1% | Yes |
| A host rereads the clock after each radio, which halves the worst lateness | A loss of about 1%; `exchange_ratio` no better on 3 saturated vCPUs | No |
| Link-time optimization of everything | 2.1%, the device's included | No: every test would link slowly |
| 1,000 radios in a host | 4.3%, against 250 | No: it needs over 4,096 descriptors and half a core |
| Hosts wake 4 times a tick instead of 6 | 1.6% | No: requests would be up to a quarter period late |
| Servers poll every 20.8 ms instead of 15.6 | 2.9% | No: a relay's tick can then be too late to keep its rate |
| No periodic read of a radio's general port, and no descriptors in 7 of 8 `ppoll` calls | 1.8% | No: the daemon would react later |
| Prefetch only the lines that the node lists for its next tick | A loss of 1 to 3% | No |
| Loads instead of prefetches; `prefetchw`; the next radio instead of this one | None, or a loss of up to 3% | No |
| Each relay pinned to the vCPU of its radios' hosts | 2.8% | No: a failover moves the load |
| `SCHED_BATCH`; huge pages for the relays' heaps; no address randomization | Within the noise | No |

At full size on a Zen 3 host, which was saturated at 29 cores and void, 20 such variants were within 5% of each
other. They included groups of 1 to 16 vCPUs, and servers that all wake on one grid, which more than doubled the waiting.

The kept changes save 17 to 19% on 8 vCPUs, but the first five saved only 11.5% at full size: 26.4 to 27.2 cores
became 23.6 to 24.5, in three alternated runs each. The guess had been 25%, from removing nearly all of a radio's
misses. [An earlier trial](live-capacity.md#an-arena-for-each-radio) found no gain in an arena, on a machine that was close to saturation too.

**Not built.** One kernel socket for all radios of a host, with UDP segmentation between it and each relay, should
remove much of the kernel's share, and is the only way to 16 cores that we see. A radio would then have no socket of its
own, and a packet no pass of its own through the kernel.

## Are the late re-locks of carrier-chaos the product's?

A full-size `run` of 0.7.0 on a saturated machine was void, with 1,957 late re-locks. Starvation alone gives the same. A `run` of carrier.toml, which has no event, with 1,689 hosted radios
on a saturated machine had 927 in 70 s. Its radio hosts got 0.34 cores, `exchange_ratio` was 0.36, and all relays stayed locked from 20 s on. A radio that misses its lease every few seconds never has the 10 s of lock that `relock` requires.
A `simulate` of carrier-chaos with all relays and `radio_scale = 0.01` has none, and its slowest re-lock takes 2.35 s. A full-size `run` of 88f9bbcd on a quiet machine had no violation at all, and its slowest re-lock took 2.75 s. So none is known to be the product's.
That run took 19.3 cores, and was void for its first 3.8 s, in which a radio host ran for 1.2 s and waited for 2.6 s.

## The cold start

4,386 radios and 62 servers on a shared Intel machine (`run`). The radio hosts took 5.5 cores in the first second, 2.7 to 3.8 until the fifth, and 2.0 later.
At full size, that saturates 32 vCPUs.

| Cost | Size | Change |
|---|---|---|
| Parsing each configuration and resolving its paths; zeroing the arenas' huge pages | About half of the boot | Both happen before time 0. The device lets a radio host run until its first use of a clock |
| Each page file reserved 128 KiB of `/dev/shm` | 4 GB at full size, in the first second | A radio host reserves nothing |
| The configuration reader turned the page mirror on for hosted radios too | Three system calls and a `random_device` for each, until the kernel had no segment left | Off |
| The prefetch covered the writer's copy of the page, and not the file's | `update_offset`: 2.4% of a radio host, then 1.0% | Both |
| An acquiring link fits its whole window for every sample | 20% of a radio host from 1.5 to 5 s, then 12% of the former total | Rates are fitted on the lower hull, and the 16 lowest delays are selected without branches |

The last two lowered the radio hosts' CPU time between 1.5 and 5 s by 18%, in one run each on a busy machine. The fits should differ only where two delays tie at rank 6: demo and chain-9 give the
same reports, and a small carrier differs only in the sixth digit of `rms_error_ns`.

**What stands in the way of less.** The profile is flat, apart from the prefetch of each radio's arena, which has grown from 44 to 57 KB: 27% of a radio host on that machine, and
27 GB/s at full size. Each of three sources has 11 KB. Only about an eighth of the lines are written in every tick, but the lines that are only read are unknown, and a list of lines was a loss before.

**Result: not enough.** Five runs of carrier at c7ed0993 on a quiet machine (`run`, seeds 1 to 5, 42 s with a grandmaster's crash) were all void, each for a radio host that ran for 1.4 to 1.7 s and waited for
2.7 to 3.2 s in the first 4.5 s. None had a violation. They took 22.1 to 22.9 cores with the cold start, and about 19.5 after 30 s; one with 12% steal took 25. The cold start needs more than the machine has,
so savings of a fifth do not end the void. Untried: an acquiring link that refits for every fourth sample, and a smaller state for each source.
`simulate` ran carrier's first 60 s at 2.9 times real time there.

## The peak of the cold start, at full size

All figures are `run` of carrier, cut to 14 or 36 s, on quiet 32-vCPU EPYC machines. Busy cores are from `/proc/stat`. The machines differ by about 10%, so compare only within one table.

The machine is saturated for 6 s, takes 26 to 30 cores until 12 s, and 18 to 21 after that. At 1.5 to 3 s, radio hosts have 58% of the CPU time, servers 39% and the sampler 3%.
The acquisition's fits and histograms take about 10%, and no other function has over 2%. The kernel takes about 3 more cores in the first half second, for the boot.

Each option by itself and combined, at 9b8288b5, one run each:

| Option | Busy cores: 0 to 3 s; peak; 8 to 11 s | Last lock, s | Kept |
|---|---|---|---|
| A: an acquiring link refits for every 16th slot instead of every 4th | 30.2; 30.9; 25.6 | 8.5 | No: it changes estimates, and the tests were not run with it |
| B: a radio measures a link-only standby at 4 Hz | 28.0; 30.9; 26.5 | 10.8 | No: `simulate` also locks 1.9 s later |
| A and B, two runs | 27.0; 30.3; 26.8 | 10.8 and 11.0 | No |
| A and C: no 128 Hz for young relays | 26.3; 26.8; 17.3 | 9.4 | No: [first locks](first-lock-accuracy.md) need that rate |
| A, B and C | 18.9; 22.1; 18.1 | 12.6 | No |

None of these six runs was void, but that machine had no run without an option. **The relays' 128 Hz cost 8 cores** until 12 s, or 20 ms a second for each relay: 154,000 exchanges a second that no bundle can join, and 128 wake-ups a second.
The guess had been that the radios' fits were the largest cost.

**Kept: a deferred fit.** Each fit of the acquisition replaces the last. So it now runs only when an estimate is read, or when a slot's second sample needs its rate, which is rare in a link's first 3 s at 16 Hz.
Only the last fit builds the delay model's histogram. The reports of demo, chain-9 and carrier with 1,500 radios (`simulate`) are byte-identical.

| Seeds 1 to 5, alternated | Void | Busy cores in the second second | In the fourth | From 23 to 33 s |
|---|---|---|---|---|
| 35808103 | 5 of 5 | 31.3 to 31.8 | 31.6 to 31.9 | |
| 6f740b44, with the deferred fit | **3 of 5** | 29.9 to 31.6 | 31.7 to 31.9 | 17.9 to 18.3 |

On another machine, 6 of 8 more runs of 6f740b44 were void, so **9 of 13** in all. Four of them, all void, had `kYoungLinkRateFactor = 4`, which was meant to give 64 Hz.
It changes nothing at a relay's base rate of 32 Hz, so the cost of 64 Hz is not measured.

**What stands in the way.** From 3 to 6 s the machine is still full: the relays are at 128 Hz, each radio measures three links at 16 Hz, and parents begin to serve, so the fits are read.
The excess is small, since some runs are valid, but a margin needs a part of the relays' 8 cores.

`LoadMonitor` counted a process's time before time 0 in its first interval: one report has 1.3 s of running and 3.4 s of waiting in 4.4 s. That mattered once radio hosts
prepared before time 0. It now takes a baseline there, so the first interval follows the same rule as the others. The counts of void runs above precede that.

With that baseline (a3721940), **none of five runs was void**: seeds 663201 to 663205, 85 s with a grandmaster's crash, on another quiet machine, alternating with 0.7.0, of whose runs one was void.
They took 19.5 to 20.6 cores against 24.5 to 25.2, and delivered 1.34 million packets a second against 1.02. No run without the baseline was made on that machine, so its share of the gain is not known.

## carrier-chaos at full size

Both are `run` for 560 s, each on another quiet 32-vCPU EPYC machine. Neither had a violation, an excused miss of `relock` or an unexplained outage.

| Commit, seed | Verdict | Cores | `transmit_ratio` | Slowest re-lock; restart, s | Worst error | Last first lock, s |
|---|---|---|---|---|---|---|
| f7bafd05, 4201 | Void: a radio host ran for 1.0 s and waited for 2.8 s in the first 3.8 s | 21.3 | 0.978 | 2.78; 2.79 | 445 ns | 8.7 |
| 8b8e127f, 4202 | **Pass** | 18.8 | 0.989 | 2.88; 3.68 | 293 ns | 11.8 |

The worst errors came within a second of the return of a grandmaster, after 90 s without any. The void was the lab's, and no late re-lock remains to explain.

A profile of the first machine, while all relays and radios booted after a power cut, gives 41% to the product's code, 24% to the kernel, 17% to the device and 9% to idleness. No function has over 2.4%.
The guess had been that young relays wake far more often than their 128 Hz need. They wake about 135 times a second, so a longer least interval between polls would gain nothing.

**Kept: no checkpoint without an event.** Encoding and writing checkpoints took a tenth of a radio host's first 4 s, in a profile with call graphs. Only a restart reads one, so a radio host whose radios
no event names now stores none. Cold starts of carrier, 6 s each, alternated on the second machine before its long run:

| Seeds 11 to 13 | Void | Radio cores | Server cores | Million packets a second |
|---|---|---|---|---|
| With checkpoints | 2 of 3 | 17.3 to 17.6 | 13.0 to 13.1 | 2.58, 2.63, 2.72 |
| Without | 1 of 3 | 17.1 to 17.2 | 13.3 | 2.58, 2.75, 2.82 |

The machine is full in both, so the saving appears as packets: 1 to 6% less radio time for each. That is below the profile's tenth, and too few runs to show fewer voids.
**The cold start still has no margin on 32 vCPUs**, and whether a run is valid depends on it. What is left is the kernel's 307,000 datagrams a second between young relays, which only shared memory between the devices would remove.
