# Steering the PHC

## Problem

A radio's 1PPS and carrier come from the PHC, so it must follow the published clock. But estimation,
the bound and the clock page are all functions of the *raw* oscillator, and a NIC has one counter.
After the first adjustment, raw time exists only as arithmetic. Three things make that hard:

- An adjustment takes effect at an unknown instant inside `clock_adjtime`.
- The daemon can be paused or killed between the system call and its bookkeeping.
- A page's slew ends by itself, but a PHC keeps its last frequency.

## Design

| Question | Choice | Rejected, by analysis |
|---|---|---|
| Where the adjustments are logged | In the clock page, under a sequence lock that is odd during the system call. Readers, worker threads and a restarted daemon all rebuild the same raw time | In the daemon only: readers would have to trust the PHC, which is wrong exactly when the daemon has stopped. Linux's virtual PHCs do not drive the output pins |
| The unknown instant | Clock reads bracket the call. The log uses the midpoint; the error is at most the frequency change times half the bracket, or 0.5 ns for 100 ppm and 10 us | Ignoring it: a 10 s pause in the bracket with a 50 ppm change is 250 us |
| How that error joins the bound | A token bucket of 4 ns plus 0.125 ppb, added to the node's timestamp and wander limits. An overdraft is reported as an oscillator jump, and readers add it to older records | A running sum in the bound: it never shrinks, although new samples remove old errors |
| A kill inside the bracket | Reads fail. The next process asks the kernel for the frequency in force and treats the whole gap as the bracket | Logging the intended value first: it still does not tell whether the call happened |
| The initial step | The first lock is withheld from the page. The PHC is stepped to it, the node measures again with its delay floors kept, and the lock is published once the PHC is within 250 ns | Stepping after the lock: a driver that steps by read-modify-write can be wrong by microseconds, so the node would lock and leave lock at once |
| A stopped daemon | The reader adds the PHC's exact deviation from the published time to the bound | A second bound for the PHC: an application that gates its transmitter on the first would be wrong |
| The controller | 16 Hz feed-forward from the record, plus at most 4 ppb for a deviation under 250 ns | A PI servo: the deviation is computed, not measured, so there is no noise to filter |

The deviation is computed unrounded. One nanosecond removed in 62.5 ms is 16 ppb, the network's whole
share of a radio's frequency error.

## Measurements

`run` of `scenarios/demo.toml` (three hops), seeds 1, 2 and 3, on a shared 32-core VM. With
`steer_phc`, the checker compares the simulated PHC itself with true time. No run had a violation.

| | Published clock | Steered PHC |
|---|---|---|
| Worst error (ns) | 137, 92, 133 | 141, 95, 132 |
| Median bound (ns) | 413, 390, 417 | 437, 423, 440 |
| Worst frequency error (ppb) | 10.5, 10.0, 10.0 | 10.0, 10.3, 10.0 |
| All radios locked (s) | 14.5, 18.0, 13.6 | 29.0, 34.2, 30.1 |

Steering costs about 25 ns of bound and 5 s a hop on a cold start, for the second measurement. That
is why it is off by default; relays rarely need it. Stepping at the first coarse estimate would
overlap the two measurements, and was not tried. The simulated PHC has exact frequency resolution,
so the default `phc_resolution_ppb` of 1 is not in these figures.

`scenarios/steered-phc.toml` adds pauses, crashes, a power cycle and a 200 us oscillator step. Seeds
11, 12 and 13 had no violation.

## Real drivers

`run` of `scenarios/nic-failover.toml`.

| Behaviour | Choice | Rejected |
|---|---|---|
| Steps of 119 ppb | 121 ppb of wander unless the driver is known to be finer: no violation on four seeds | 1 ppb: 285 `bound` violations on seed 1. Measuring the step, by analysis: the kernel echoes the requested value, and a probe against the host's crystal would take seconds and disturb the PHC |
| An adjustment of 400 us | The log holds the planned frequency, and readers cover both while that costs under 100 ns. The token bucket scales with the measured latency | Readers that wait: a read must not depend on the daemon |
| i40e clears the adjustment at a link change | Every read covers the raw rate | Only reporting a jump when the carrier changes: `frequency` was violated on three of three seeds, by up to 783 ppb, before the daemon noticed |

A steered relay on i40e still tells its clients of that jump up to one update late.

## What failed

The lab first ignored the page's records for steered nodes, because their times are not the PHC's.
Two of three seeds then reported `early_service`: the checker learned of a relay's lock only at its
next sample, after the first reply. The records now give the times of state changes, and samples
alone give the PHC's error. So a step of the PHC under 6 us that is within the bound is not visible
to the `slew` check; the unit tests count the steps instead.

## The first step keeps the links

Links are measured before any relay locks, so a step that discards them makes the hops serial again.
A driver that steps by read-modify-write (igb's I210) loses the duration of that call, so raw time has
an unknown jump of some microseconds. Its rate has none.

| Option | Result |
|---|---|
| Discard both ends' links, as 0.7.0 did | Each hop repeats its frequency check |
| Take the step as exact | Unsound: a loss of 150 ns contradicts no packet, and falsifies the rate |
| Measure the loss against the host clock, and send its limit | Not built. A PHC read takes about 1 µs, five times the width of a clean link's set, so it gains nothing on hardware, and it needs a field |
| Step at the start, to the system clock, and slew the rest | Not built. One second takes 20 s at a `max_adj` of 5%, and a host without an RTC is years off |
| Widen the phase by 1 ms at both ends, and keep the rate (chosen) | A link is cut twice, by its parent's step and its own. Its longest piece has half of the time, so its rate is at most twice as wide as without steering |

The oscillator epoch grows by 2^24 for such a jump. A 0.7.0 client sees only another epoch, and discards
the link. Timestamps in flight are dropped as at any change of epoch. The check against the host clock
runs at once after the step: it would otherwise report the loss as a jump, which discards the rate, and
it proves the limit of 1 ms.

Keeping only the link's rate was not enough. The source's set had intersected the rates of many replies,
and restarting it widened the rate from 53 to 66 ppb in the unit test. That can undo a frequency check
that has just passed.

A relay that is killed inside the step has not told its clients. That is safe, because a restart on a page
without a lock draws a new oscillator epoch, so they discard their links.
