# The parallel simulator

**Problem.** `carrier.toml` makes about 600,000 exchanges and 490,000 checker reads for each
simulated second. Ten times real time on 32 cores leaves 3.2 core-seconds for them, about 5 µs an
exchange. The output must not depend on the thread count.

## Windows

| Option | Assessment (calculated, only the last was built) |
|---|---|
| One event queue | One core |
| Lookahead of the smallest link floor, 20 µs | 50,000 barriers a simulated second, 12 exchanges between two |
| 4 ms windows; a packet is stamped at its exact arrival and handed over in a later window | About 250 barriers a simulated second |

Timestamps are taken at the port, so a late hand-over changes no measurement. Its cost is a server
response time of up to two windows. Each host sorts its input by arrival, sender and sequence number,
and every draw is keyed by name and time, so the assignment of hosts to threads has no effect.
`tests/system/test_simulate_command.py` compares all output bytes on 1 and 5 threads.

## Cache misses

The first profile was flat: no function had more than 5.5%, and the leading ones were each the first
to touch an object. A radio has over 20 KB of state and runs 16 times a second, so it has left the
cache by its next tick.

`simulate` of `carrier.toml`, `radio_scale=0.2`, 35 s, one thread. User CPU seconds of three runs,
with the variants of one series running at the same time on a shared, loaded 32-core EPYC VM.
Compare only within a series.

| Series | Variant | CPU seconds |
|---|---|---|
| 1 | First version | 39.1, 43.0, 44.9 |
| 1 | Huge pages alone (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 36.6, 38.4, 39.4 |
| 2 | No prefetch | 44.4, 44.4, 45.7 |
| 2 | Prefetch the next host's lab and checker state | 39.4, 42.0, 42.2 |
| 2 | Also its node, by following pointers | 33.4, 34.0, 34.9 |
| 3 | None of the four changes below | 41.4, 42.6, 43.4 |
| 3 | Working set alone: listed after a tick, prefetched before the next | 32.4, 34.1, 35.5 |
| 3 | A server reads transmit timestamps at once, alone | 43.1, 44.0, 44.6 |
| 3 | A datagram carries its reply route, which is prefetched, alone | 42.4, 43.5, 44.7 |
| 3 | Prefetch of the receiver's queue, alone | 42.3, 44.1, 44.5 |
| 4 | None of the four | 37.8, 39.1, 45.3 |
| 4 | **All four (kept)** | 22.1, 23.8, 28.9 |
| 4 | All four and huge pages | 19.9, 22.1, 23.0 |

Following pointers spent 12% of the profile in the prefetch functions themselves, on dependent
misses; that led to `WorkingSet`. The three smaller changes show no gain by themselves. Series 3 ran
at a load average near 1,000, so it is weak evidence; they are kept because all four together gained
more than the working set alone. Huge pages gain about 10% but glibc takes the setting only from the
environment, so they are left to the user. Series 3 and 4 also held the checker's pending update
inline, which was not kept.

## The roofline

`simulate` on a 32-vCPU EPYC VM with 512 KiB of L2 a core, called the 32-vCPU machine below.

| Limit | Measurement | Times real time (calculated) |
|---|---|---|
| Instructions | Callgrind counts 17,200 for each exchange, in node, models and checker. No function has over 6% | |
| Processor | 40 radios stay in the cache: 2.9 µs an exchange alone, 4.1 µs with 32 such runs at once | 13 |
| Memory | 32 threads update 56 GB/s. By the object sizes, an exchange touches about 12 KB | 8, if every line is written back |

The first guess was 32 independent cores. They behave like 16 with two threads each: one sweep
process takes 5.2 s, and 32 at once take 8.6 CPU seconds each.

## The barrier

With one `parallel_for` for each window, 60 s of `carrier.toml` took 17.5 s on 32 threads and 20.0 s
on 16. The threads slept for 30% of the time, and spent 28% of the rest in TBB and the kernel.

A radio has links only to servers. So a radio shard depends only on the server shards of the previous
window, and a server shard on all shards. With the tasks of a window ordered as half the radios, the
servers, then the other half, a third of a window's work lies between any task and the last one that
it depends on. `WindowScheduler` hands out tasks in that order, and waiting fell to 2% of the profile.
A datagram carries the end of its window, so collecting it early has no effect.

Running one radio for several ticks while it is in the cache was rejected without a trial. Its next
tick needs the reply to this one, and its standbys couple every relay to others within one window.

## Each change

`simulate` of `carrier.toml`, `radio_scale=0.5`, 60 s, 8 threads on 8-vCPU EPYC VMs. Wall seconds of
three alternating rounds, sorted. The same binary varied by up to 25% between rounds, so compare only
within a series. A row with + adds its change to the last kept row above it. Every kept change left
the output bytes of nine scenarios unchanged, traces included.

| Series | Variant | Seconds | Kept |
|---|---|---|---|
| 5 | Barrier | 18.6, 20.8, 22.0 | |
| 5 | + No barrier, one mailbox for each node | 14.2, 14.5, 14.7 | yes |
| 5 | + Huge pages from glibc | 13.9, 14.1, 14.3 | no |
| 5 | + jemalloc with huge pages | 13.8, 14.3, 14.6 | no |
| 5 | + Link-time optimization | 13.7, 13.8, 14.2 | no |
| 6 | Start | 12.9, 13.0, 13.5 | |
| 6 | + Prefetch of grantees and request rings, inline `Endpoint` comparison | 12.4, 12.7, 13.6 | yes; see series 9 |
| 6 | + A working set for servers | 12.0, 12.0, 12.8 | yes |
| 6 | + No prefetch of the estimator's checkpoints; prefetch of the checker's pending record | 11.7, 12.0, 12.9 | yes |
| 6 | + Prefetches spread over the previous host's tick | 11.1, 11.2, 12.0 | yes |
| 7 | Start | 10.4, 11.9, 11.9 | |
| 7 | + Ambient sine as a polynomial, timestamp quantum without division | 10.0, 11.6, 12.0 | yes |
| 7 | + `Prefetcher`, portions of 10 lines | 10.1, 11.7, 12.2 | no |
| 7 | + `Prefetcher`, 16 lines | 9.5, 11.8, 12.2 | no |
| 7 | + `Prefetcher`, 28 lines | 9.7, 11.1, 11.2 | yes |
| 8 | Start, with a node that executes 9% more instructions | 11.4, 12.2, 13.2 | |
| 8 | + Ranges merged into whole cache lines | 11.5, 12.0, 13.0 | yes |
| 8 | + `prefetcht1` | 11.4, 12.2, 13.0 | no |
| 8 | + `prefetchnta` | 11.5, 12.1, 12.9 | no |
| 9 | Start: the grantee's prefetch reads its hash bucket. 32-vCPU machine, full size, 80 s | 12.4, 13.2, 14.6 | |
| 9 | + Each route caches those addresses; prefetch of a standby's path model | 12.9, 13.2, 15.0 | no |

- **A wrong guess.** The bucket read had 6% of the profile, yet removing it gained nothing. A quarter
  of the time goes to stalled prefetch instructions, so the limit is probably memory throughput. The
  next gain needs a smaller radio state, not more prefetching.
- **Link-time optimization** saves 8% of a sweep's CPU time. To keep other link times short, it was
  applied to the lab alone through fat objects. Their archives then failed to link into one test, with
  multiple definitions. `-DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON` builds the lab correctly.
- **Shards for each thread**, 32-vCPU machine, 60 s: 2 take 9.8 to 10.3 s, 4 (kept) 9.0 to 9.7 s, and
  8 take 9.2 to 9.7 s.
- **Sweeps** are no faster. Their networks fit in the cache and each runs on one thread.

## Waiting on a busy machine

As above, 20 s. Wall seconds, as the range of two or three rounds; the barrier had one round, with an
older node.

| A thread without a ready task | Idle | 2 busy processes | 8 busy processes | 3 simulations |
|---|---|---|---|---|
| TBB's barrier | 3.5 | 3.8 | 17.5 | 8.2 |
| 30,000 pauses, then sleeps | 2.4-2.7 | 4.8-5.1 | 8.3-9.4 | 12.8-13.6 |
| 3,000 pauses, then sleeps | 2.5-2.7 | 3.8-4.3 | 6.4-7.5 | 8.9-10.5 |
| **500 pauses, then sleeps (kept)** | 2.4-2.7 | 3.9-4.0 | 5.6-7.1 | 7.9-9.1 |
| 300 yields, then sleeps | 2.3-2.5 | 3.1 | 17.6-20.2 | 7.0-7.6 |

## Result

`simulate` of `carrier.toml` on the 32-vCPU machine. The first 80 s, alternating, took 37.7, 20.6 and
18.2 s with version 0.1.0, and 21.1, 13.6 and 13.5 s with these changes and the longest spin. In the
first pair the VM waited for its host's processors. The goal of 10 times real time is missed.

| All 420 s, one run each | Wall | CPU | Wait for the host | Peak memory | Worst error | Violations |
|---|---|---|---|---|---|---|
| 30,000 radios | 90.6 s | 2,427 s | 195 vCPU-s | 1.07 GiB | 223 ns | 0 |
| 300,000 radios | 631.3 s | 19,890 s | 49 vCPU-s | 10.37 GiB | 230 ns | 0 |

The first run lost 7% of its vCPU time to the host, and one preempted task stops all threads. So the
time ratio of 7.0 is too favourable; the first 60 s on a quiet host gave 8.6.

## The state file

`simulate` had no state file, so a crash's `disk` key had no effect there. The file holds one
frequency, which sets only the rate of a free-running clock. `clock/frequency_hint.hpp` now has the
rules for saving and accepting it, for the daemon and for `SimulatedDisk`. With it, 6,000 schedules of
sweep seed 22 had three failures, all known before.

## Without the node's working set

After the bound was rewritten, the node listed only its own object. `simulate` of carrier's first 30 s on 32
vCPUs, in user CPU seconds of three rounds. Version 0.4.0 took 161, 151 and 148.

| Variant | CPU seconds |
|---|---|
| No prefetch of the node | 178, 170, 170 |
| The node's object, one host ahead | 161, 182, 160 |
| That and all sources whole, as an arena would | 181, 193, 174 |
| That, the active source whole and the first members of the standbys | 170, 163, 161 |
| The same memory, prefetched by the node itself at its transmit timestamp | 163, 167, 163 |
| That with huge pages | 165, 160, 159 |

A node now prefetches its own object and the source of the timestamp. That needs no interface and no member order.
The standbys' first members were left out, and that variant was not measured by itself.

## The working set again

Release 0.5.0 ran all of carrier at 4.0 to 4.3 times real time on 32 vCPUs of EPYC family 25. The changes below give
5.1 to 5.6. **The required 6 is missed.** All figures are of `simulate`.

| Limit | Measurement | Times real time (calculated) |
|---|---|---|
| Processor, family 25 | Callgrind counts about 27,000 instructions an exchange, without prefetching; it was 17,200. No function has over 5% | 8, scaled from the first roofline |
| Processor, family 26 | 39 radios in the cache, with the oracle's delay record: 6.0 µs an exchange with eight such runs at once | 9 |
| Memory | A radio's tick loads about 320 cache lines, and its server about 50, before the skipped decision. Many are only read | 5, if every line is written back |

So 15 times real time needs half the instructions as well as a smaller state.

Carrier with `radio_scale=0.25` on an 8-vCPU machine of family 26, in CPU seconds of two rounds. Series 10 has
`radio_scale=0.5`, 40 s and 8 threads, in turn. The others ran all variants at once, on one thread each. Series 13 also
rotated them over the vCPUs every 0.4 s. Two copies of one binary then agreed within 2%; series 11 and 12 are much noisier.

| Series | Variant | CPU seconds | Kept |
|---|---|---|---|
| 10 | 0.5.0 | 104, 115 | |
| 10 | + The node lists its working set, by member | 95, 97 | yes |
| 10 | + Each thread keeps one shard of servers | 86, 93 | yes |
| 10 | + `glibc.malloc.hugetlb=1` alone | 86, 90 | see below |
| 11 | Link-time optimization | 55, 57 | |
| 11 | That with `-O2` | 54, 56 | no |
| 11 | That with `-mstringop-strategy=libcall` | 51, 49 | no |
| 11 | Both, and profile-guided optimization | 52, 55 | no |
| 12 | The kept changes of series 10 | 60, 65 | |
| 12 | + Cached lists, ranges of four lines without a branch, wobble as a polynomial, no copy of the newest record | 59, 60 | yes; not timed apart |
| 12 | Those with the two flags of series 11 | 53, 61 | |
| 12 | The same, but whole sources are listed, so that `src/bound` and `src/estimation` list nothing | 60, 64 | no |
| 12 | The same, but four radios run each stage together, for the instruction cache | 56, 67 | no |
| 13 | 0.5.0 | 154, 129 | |
| 13 | The kept changes above, one list for each kind of tick, route hints, and the two flags | 116, 94 | yes, without the flags |
| 13 | + A locked radio skips the decision between two publications | 109, 89 | yes |
| 13 | + Huge pages from glibc | 98, 81 | yes |
| 13 | jemalloc with huge pages instead | 101, 84 | no |
| 13 | No huge pages and no flags | 116, 96 | |
| 13 | That with `-mtune=znver3` | 114, 94 | no |

- **Huge pages** seemed useless in series 5 and 10. With several threads only 66 MB got them, because a thread's heap
  grows in small steps. With `glibc.malloc.top_pad` at 64 MiB, 95% of the memory does.
- **The two flags** gain 6%. One is for GCC on x86 only, and both would change the daemon's build. They were not tested
  there.
- **A wrong guess.** Prefetching gained only 10% on family 25. Its loop and the listing cost 3,800 instructions an
  exchange, which led to the cache. Two shards for each thread were slower there; a longer spin and larger portions
  changed nothing.
- **The skipped decision** is the only change that alters reports. Skipping without any condition gained 13 to 20%, but
  would delay first locks and faults. Sweeps of seed 31 with and without it: 800 schedules have 0 unsafe in both, and 17
  and 16 fail. With broken limits, 85 are unsafe in both, and 129 and 128 fail; schedule 63 is the difference.
  Its radio has an oscillator reset, and steps at its next lock. That comes after 10.2 s instead of 7.4 s, so it
  counts as a slew violation. The radio skips no decision between the reset and that lock.
- **What remains.** `GrantTable::prefetch_grantee` has 3% of the profile, on the hash bucket. The final checks and the
  reports use one thread, for about 0.7 s with 12,000 radios. A decision reads about 30 cache lines of each standby.
