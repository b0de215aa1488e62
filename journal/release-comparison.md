# Comparing the rebuilt core with 0.7.0

## Sweeps

All figures are `simulate`, on builds from during [the last wrong times](last-wrong-times.md). The machine had few free cores, so the plain sweep was stopped early.

| `synctree-lab sweep` | Schedules | False bounds | Late locks |
|---|---|---|---|
| `--lifecycle dated --seed 361001` | 10,000 | 2 | None unlocked at the end; 6 re-locks of over 30 s |
| `--lifecycle undated --seed 361004` | 400 | 6, each undetectable, and each gone with edit times | |
| `--lifecycle none --seed 361005` | 200 | 0, and no revocation | 0 |
| `--seed 361002` | 8,600 | 1, of a relative bound | 245 |

In indices 6147 and 7449 of the first row, a relay still declares a false limit, and its client's other parent needs 10 s for its first lock. The client disputes within 0.4 s of that parent's first service.
The checker allows 10 s from the first packets of the whole cycle, of which the client sees no time. One late re-lock was traced, and two more have its events: a ring starts with a false offset, and the correct relay covers the other's objection.

In index 5551 of the last row, a crashed radio's page keeps a relative bound 0.5 s after its neighbour's false offset was corrected; that was not traced. Index 3988 violates `traceability`
with a true bound, and is `known-failures/restored-page-hides-reset-in-holdover`.

The generator already drew starts without GNSS, `healthy_holdover_ns`, capped surveys, stable routes and overload, but not in lifecycle schedules. It now does, and both kinds have G.8275.1 client ports.
A simulated Ethernet grandmaster first announced its own bound at the receipt timeout, 10 µs with a `max_offset_ppb` of 100,000, so no client locked. It now announces its declared error, as a third party does.

### Broken limits

0.7.0 wrote 400 schedules (`sweep --broken-limits --no-operations --seed 361003 --save-all`), and both versions ran them.

| Schedules that violate | `bound` | Of those, detectable | `accuracy` |
|---|---|---|---|
| 0.7.0 | 40 | 17 | 15 |
| Now | 42 | 18 | 16 |

Five detectable ones differ. On four more packet seeds, three of them are chance. The other two fail on all four seeds now, and on none in 0.7.0:

| Index | Cause |
|---|---|
| 331 | A queue outlasts `floor_window_s` from the start. A link-only session surveys inside it, where 0.7.0 was still denied. That is the survey's stated limit, met sooner |
| 231 | A relay's own frequency ramps at 29 ppb/s. Its link breaks, and a changeable route then loses its calibration, so the set is 28 µs wide. The ramp compresses it for 50 s before it empties. 0.7.0 kept the calibration, and broke every 20 s. By reading, rule 10 sees no lack of width, because the route tracker takes the compressed set for a proof and lowers the margin with it. It is [fixed](last-wrong-times.md#independent-tests): `broken-limits/ramp-on-lost-calibration` |

### Three seeds

Schedules of 400 with a detectable `bound` violation, and with any. The changes below were developed on the first two seeds. The third ran once, afterwards.

| Seed | 0.7.0 | Before | Now |
|---|---|---|---|
| 361003 | 17, 40 | 18, 42 | 16, 40 |
| 884211 | 12, 42 | 16, 46 | **14, 44** |
| 884977 | 15, 40 | Not run | 10, 36 |

The schedules that only this release failed were run on 6 to 10 packet seeds:

| Index | Failing seeds: 0.7.0; before | Cause | Outcome |
|---|---|---|---|
| 79 of 884211 | 2; 6 of 6 | A ramp broke the link once. The adoption ended the cover, because one change of rate may be a step | Fixed, 0 of 6: the change also counts while the set lacks width. `broken-limits/ramp-outlasts-adoption` |
| 86 of 361003 | 8; 10 of 10 | The same | 2 of 6 |
| 243 of 361003 | 3; 4 of 10 | Another false bound after an adoption in a ramp, of 469 ns; not traced further | Unchanged |
| 51 of 884211 | 2; 5 of 6 | A partition of 19 s left a checkpoint of 32 s, and rule 9 measured no step against one of over 30 s | Fixed, 0 of 6: an older one counts if it has grown by under 2 µs. `broken-limits/shorter-route-in-partition` |
| 106 of 884211 | 0; 3 of 6 | The first lock comes 3.3 s after the start, before the packets refute a false `max_offset_ppb`. The false bound ends 0.4 s after they do | A cost of the faster lock, as in index 331 |
| 292 of 884211 | 2; 6 of 6 | A queue hides a relay's own ramp from it. It locks at 34 s, and in 0.7.0 at 107 s | The same |
| 291 and 346 of 884211 | 2; 3, and 0; 1 of 6 | A false bound of under 1 s beyond the excuse | Chance, not traced |

Both releases failed index 392 of 361003. A step took a relay's oscillator beyond its offset limit, and each pulse's set assumed that limit again, so the bound was false before every pulse.
Links already dropped the limit. Pulses now do once two sets have emptied within a horizon; after the first, a spoofed step would cost a bound of 1 ms. The test is `broken-limits/pulses-beyond-offset-limit`.

Counting one change of rate for two horizons fixed index 86 on all six seeds. But it added five late locks in 800 schedules and took an undone step for a ramp, so it was rejected.

Within the limits, `sweep --count 1000 --seed 884300` fails the same 22 schedules before and after, none of them unsafe. Five scenarios of GNSS outages keep their `locked_ratio` and `transmit_ratio` exactly.

## The reproductions of earlier bugs

Of 160 scripts (`run`), 131 pass unchanged. So do the five field faults and their controls.

| Scripts | Why they fail | Check |
|---|---|---|
| 15 of the fleet | They expect Prometheus to scrape radios | They pass with the changelog's upgrade step |
| 5 of the package | Their container lacks libbpf | They pass with it |
| 3 | They need the `.utc` or the checkpoint file | Those files are gone |
| 1, a relay that serves before its lock | It counts link-only replies | It passes without those |
| 1, a calibrated route after a restart | The route is not declared stable | It passes with `max_round_trip_change_ns`. It failed on 0.7.0 too |
| 3 scenarios | Known issues | They fail on 0.7.0 too |
| 1, a paced server | Its harness failed on the loaded machine | It passed when repeated |

In `run`, three lost disks in a chain give a bound of at most 919 ns, and `tests/upgrade/run` keeps every radio locked in both orders.

## The size of the code that narrows

`proof` and `path` have about 3,650 lines. By reading, about 220 of them only widen or report: a link's recent sets, edge contacts and cover, the asymmetry's estimate, and the survey's progress and rate.
Moving those cannot give 2,500, because the survey and the calibration narrow, with about 1,900 lines. [A reading order](../src/proof/README.md) separates them from what a proven bound rests on.
