# SyncE as evidence about the past

## Problem

A TCXO radio that lost its parents left the air after 50 s, and cold-front with real slack transmitted 0.14 of the time. SyncE-grade limits in `[oscillator]` gave
43 minutes, and a false bound 84 s after a loss, because limits are static.

## Options

| Option | Cost | Result |
|---|---|---|
| Limits that change at an instant, in every set, the status item and the page | 24 bytes were reserved for it. Each polygon would need a change of limits, the page a second growth law, and 0.7.0's readers and clients a second copy of each set | Not built |
| Keep the oscillator's limits everywhere, and add one polygon that ages by the reference's limits, but only within spans that the feeder has confirmed | 170 lines in `proof`, 170 in `integrity`. No change of the wire or the page | Chosen |

The second rests on one observation: a bound must assume a loss `max_detection_s` ago anyway. So no set may ever age by SyncE at its own anchor, and SyncE says something only about the past.
A loss then needs no message and no reaction, a late report is as true as a prompt one, and a paused daemon's page is true by construction.

What it loses: a link's polygon still ages by both oscillators' own limits, and each hop adds the growth of one detection time, about 45 ns on cold-front's TCXO.
The node's polygon keeps the best edge of every earlier composition, which recovers the first.

| Question | Options | Choice |
|---|---|---|
| The sets of the last `max_detection_s` | Age them back to the span's end; queue them | A queue of the tightest edges of each second. Ageing back doubles the growth |
| Does the checkpoint rest on SyncE? | Yes; no | No. An unseen loss would make every true parent a suspect for an hour. Now a contradiction drops SyncE, and the node is as it would be without it |
| A report | A lease with an expiry; a span with a start | The span. With its start, the first report after a pause or restart removes the gap's growth: 3,391 ns to 174 ns after a crash of 2 minutes |
| A restart | Continue the page's set; store the set in the checkpoint | The checkpoint. A page can be older than a stored withdrawal |
| Polling synce4l | One thread; two | Two. A paused daemon would block the polls, and the gap would end the span |

## Results

`simulate`, seeds 77101 to 77109 and 771010, with no violation:

| Case | Without | With SyncE |
|---|---|---|
| cold-front with 81 ns and 160 ppm of slack, an hour after commissioning: `transmit_ratio` | 0.14 (one seed) | 1.000 in each |
| Its `bound_p99_ns`; worst error | 1,878; 167 | 1,213 to 1,307; 93 |
| `synce/holdover.toml`: the bound after 4 hours without a parent | 1.5 µs after 50 s | 870 to 881 ns |

The holdover's limit is 150 ns at the loss plus 0.05 ppb for 14,400 s, or 870 ns. Both rows were measured before adaptive rates.
A loss of SyncE for 30 s in that holdover costs 300 ns for good. A live run of 100 s with a crash, a pause and a loss had a widest bound of 367 ns.
800 sweep schedules, 15% of them with SyncE, had no unsafe one. Each of 11 mutants is killed.

synce4l 1.2.0, built from its source and given a file as its DPLL's state, was followed by hand: the feeder saw a holdover 20 ms after it began, and a stopped synce4l after 1 s.
Its socket is answered by a thread of its own, so a hung main loop would repeat the last level. Only a contradiction shows that.

## The lab's takeover

"From the present frequency" cannot be exact at the limits. If the reference's wander is at one limit and the oscillator's fast part at the other, no slow part with a limited slope explains both.
The model moves the slow part against the fast one by as much as the limits allow.

## Independent test

Each sweep had SyncE in every schedule. The control ran the same schedules, and ignored the feeder's reports.

| Sweep | Schedules | Unsafe with SyncE | Unsafe in the control |
|---|---|---|---|
| Within limits | 1,300 | 0, and no contradiction | 0 of 600 |
| `--disasters`; `--lifecycle dated` | 150; 400 | 0, and no contradiction | Not run |
| `--lifecycle undated` | 800 | 13 | 11 |
| `--broken-limits` | 600 | 87 | 83 |

Most further failures with broken limits are frequency faults of the SyncE node itself, which are unseen losses. Those of the undated lifecycles are missed revocations, whose false set now ages more slowly.

**A grandmaster that drifted and returned left a false bound for good.** At 1 ppb out to 240 ns and back, the polygon kept one edge from before the drift and the other from its peak.
No set was empty, and rule 10 restores the width before the reference narrows it again. The sweep missed it, because its faults end with a step, which withdraws the sets.

| TCXO radios, that drift | Seconds with a false bound, of 1,350 | Median bound |
|---|---|---|
| Without SyncE | 179, all during the fault | 154 ns |
| With it, before | 1,038, until the end of the run | 67 ns |
| With it, widened by the deficit | 184, all during the fault | 146 ns |

| Option | Result |
|---|---|
| Restore the width of the published set | Not built. It would end in a holdover, where the false edge remains |
| Restart the polygon when it is too narrow | Not built. An unseen loss would restart it again and again, and never raise the alarm |
| Forget edges after some minutes | Not built. It gives up long queues and cold fronts |
| Widen the polygon's box on each side by its largest deficit | Chosen. The polygon still finds contradictions. cold-front and the holdover keep their `transmit_ratio` |

A relay with an unseen loss of 9 ppb in a holdover locked within 5 s of its parent's return, and its radios within 20 s.
Real daemons with synce4l 1.2.0 and the feeder kept their holdover through a pause, a kill and a stopped synce4l. A PHC reset, a restart with a weaker limit and an older page each discarded the set.
With `steer_phc` and the default driver limits, the bound grew by 80 to 700 ppb.

## Mutants in the sweep

`bench/sweep/catch_mutants.py` on the 58 passing schedules with SyncE of `sweep --count 500 --seed 773200` caught `detection_time` and `reference_offset`.
The three mutants of the spans and `reference_wander_at_loss` survived; the others were not run. The probable cause is that a parent's next reply contradicts the false set, which drops it.
The generator therefore now also takes SyncE away while a node has no parent. The unit tests kill all of these mutants.
