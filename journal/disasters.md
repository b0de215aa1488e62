# Mixed disasters, and where radios are off the air

All figures are `simulate`. `synctree-lab sweep --disasters` draws the schedules; docs/lab.md describes them.

## Where the air time goes

`sweep --disasters --count 200 --seed 1`, with the first generator, which had no receivers, edits or queues on a node's own links. No schedule was unsafe.

| Links | `transmit_ratio` | Recovery: half; 90%; last | Limit of the recovery |
|---|---|---|---|
| Commissioned | 0.928 | 0; 6; 18 s | 22 s after a radio's power cycle at depth 8, for 100 ppb |
| Surveyed | 0.901 | 0; 44; 78 s | 62 s after a lost disk: one window |

Each second in which a radio was off the air was traced up its configured parents to the nearest server with a bound under 900 ns. The table names the state of the node
below that server, in the schedules under 0.95. The shares are of all radio-seconds, of which 8.6% were lost.

| Cause | Share | Could a sound node be on the air? |
|---|---|---|
| A survey after a lost disk | 2.4% | Not from its packets: the window is a declared limit. `commission` removes the wait |
| A relay restarted during jamming, without `healthy_holdover_ns` | 1.4% | No: a restarted relay serves no time until it has locked. The key removes it |
| No server with time: crystal grandmasters jammed for minutes, or rubidium ones rebooted during jamming | 1.4% | No: an OCXO's rate interval and drift limit use up 1 µs in about 120 s |
| The radio has no power | 1.1% | No |
| A first lock waits for a majority | 0.6% | Yes |
| A set grows at one end in a one-way queue | 0.4% | For about twice as long. Fixed below |
| The frequency bound after a power cycle | 0.3% | No, without a declared limit on the oscillator's retrace |
| A node boots between two paths with queues in opposite directions | One schedule | Yes, with one polygon over both sources for the rate. Not built: `disasters/boot-between-opposite-queues` is an expected failure |

The other end of a ring's link often still has the floor that a relay has lost. Passing it on was not built: all links survey at once, so it
helps only if every link of the path has a surviving end, and a regional power cut takes both.

With the final generator, `sweep --disasters --count 100 --seed 2` has no unsafe schedule. Its recovery is 0; 1; 13 s on commissioned links, and 0; 61; 65 s on surveyed ones.
On those schedules, the mean `transmit_ratio` rose from 0.956 to 0.964, and from 0.927 to 0.928, with centering and the other changes of the same day. None fell by over 0.015.

## Centering

In a one-way queue, one end of the set stays and the other grows. The estimate stays near true time, so the bound is the whole growth, although the set's radius is half of it.
A radio now moves its clock toward the middle by just enough for a bound of 1,440 ns. When the queue ends, the near end is where it was, so the bound stays within the limit while the clock returns.

| `transmit_ratio`; worst error | Without | With, and no limit on the move |
|---|---|---|
| `disasters/jamming-cut-and-queue` | 0.891; 96 ns | 1; 859 ns |
| Schedule 132 above | 0.875; 136 ns | 0.974; 827 ns |
| Radios that return into a one-way queue of 3 ms | 0.800; 307 ns | 0.907; 663 ns |
| `g8261/test-case-12`, 1,500 s | 0.351; 149 ns | 1; 1,037 ns |
| `outages/stable-route-without-gnss` | 0.806; 179 ns | 0.808; 179 ns |
| `disasters/blackout-in-jamming` | 0.920; 96 ns | The same |

The first version had no limit on the move, and gave 1,228 ns in `storm`, over the network limit of 1,100 ns. The move now ends at 800 ns.
It is the default, because a radio within 1.5 µs serves calls and a muted one with a smaller error does not. The cost is that error, and a frequency error
of up to about 42 ppb while the clock moves. A network whose bounds stay under 1,440 ns is unchanged.

The tracking slew, with its time constant of 16 s, lags 200 ns behind a set that grows by 13 ns/s. So an excess over 1,440 ns decays in 0.5 s, at the same highest rate.
Relays do not center: their clients take the set, and their third-party clients would only get the error.

| Limit on the move | `storm` at 1% of its radios: `transmit_ratio`; worst error | `test-case-12` |
|---|---|---|
| No centering | 0.720; 388 ns | 0.35; 149 ns |
| 800 ns, chosen | Within 1,100 ns | 0.81; 882 ns |
| 950 ns, three seeds | 0.726 to 0.730; 993 to 1,100 ns | 0.84 to 0.93; 970 to 1,314 ns |
| None | 1,228 ns | 1; 1,037 ns |

### Moves that gained nothing

`storm` later gave 1,112 ns. A muted radio was 330 ns off after 70 s of holdover. Its first packets gave a lopsided set, so it moved 780 ns at the fast slew, to a bound of 1,536 ns,
and back 0.25 s later. The move had ignored the estimate's error, and went on until the best bound was 1,800 ns. Each change is on top of the one above it.

| Worst error in ns; `transmit_ratio` | `storm`, seeds 1 to 3 | `jamming-cut-and-queue` | `test-case-12`, seeds 1 to 4 | Seven hops with 81 ns and 160 ppm of slack |
|---|---|---|---|---|
| No centering, seed 1 | | 104; 0.892 | 181; 0.743 | 131; 0.467 |
| Before, seed 1 | 1,112; 0.729 | 817; 0.998 | 606; 1 | 166; 0.494 |
| The move ends at a bound of 1,530 ns | 952; 0.727 | 817; 0.997 | 990; 0.989 | 160; 0.494 |
| It leaves 4 σ of the estimate within 1,100 ns, chosen | 703; 0.727 | The same | 990; 0.982 | The same |
| 5 σ | 522; 0.727 | | 990; 0.976 | |

Starting at 1,470 ns in place of 1,440 gave 148 ns on the seven hops, but 1,156 ns on `test-case-12`. The 1,100 ns are thus an aim, and only the bound is a promise.

A site node no longer centers: in a one-way queue, its vendor radios were 846 ns off in place of 33, with the same `vendor_usable_ratio`.

### The rate

A radio whose rate interval is lopsided slews toward its middle, for up to 250 ns, if that brings the frequency bound within 92 ppb. It starts again only within 100 ns
of its estimate, or it would flap at each update. The first version of both slews gave 53 ppb of true frequency error in cold-front, whose estimated rate is up to 30 ppb off.
They now get 50 ppb less a third of the interval's radius.

| cold-front, one seed | `transmit_ratio` | Worst error | Worst frequency error |
|---|---|---|---|
| Neither | 0.285 | 218 ns | 35 ppb |
| The time alone, at up to 38 ppb | 0.328 | 183 ns | 53 ppb |
| Time and rate, at up to 38 and 30 ppb | 0.512 | 256 ns | 54 ppb |
| Both within the carrier's limit, chosen | 0.444 | 246 ns | 36 ppb |

After a power cycle the rate interval is symmetric, so this gains under 0.001 in the disasters.

## Not built then

Both exist now: see [slow-spoof.md](slow-spoof.md) and [common-holdover.md](common-holdover.md).

- **Not following a slowly spoofed grandmaster.** A ramp within the relays' drift limits fits either grandmaster, so the bound must cover both, and the radios go off the air whichever one the clock follows.
  Steering toward the one whose rate stayed put would only lower the error.
- **A common holdover without grandmasters.** It needs a root that issues labels without a lease. It narrows no absolute bound.
