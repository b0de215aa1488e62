# A floor that load hides, and two-way ramps

Figures are `simulate`, in ns: single links on the lab's models, in a temporary harness.

## Heavy load

**Problem.** In G.8261 case 12 on ten FIFO switches, the lowest downstream delay of 18 s has about 25 µs of
queueing, and the estimate was up to 14 µs off. Upstream, one packet in ten is unqueued, so that direction and
`min_round_trip_ns` give the phase. The tracker rejected the declared floor as over three deviations below the
measured one, because its deviation assumes a tail of x², and this tail is far steeper.

**Choice.** While no window is sharp and the lowest round trips of all windows allow the declared value, the floor
is held at that value, and the sharper direction carries the phase.

Mean worst error of at least 16 seeds. Each row adds to the one above.

| Change | Case 12 | Case 13 | Five switches, floor declared 10 µs low |
|---|---|---|---|
| 0.5.0 | 7,119 | 6,166 | 115 |
| Accept the declared floor within eight deviations | 3,744 | 3,297 | |
| Hold the floor there, and count the rest as the loaded direction's excess | 175 | 415 | **5,132** |
| Take the deviation from the eight lowest windows | 175 | 414 | 144 |
| Remove a false excess of the sharper direction; 16 deviations; a faster damper (100 seeds) | 151 | 472 | 60 |

- At 8 and at 12 deviations, about one run in 100 of case 12 dropped the declared floor and was 6 to 11 µs off.
- Holding the floor at the lowest measured round trip, where none is declared, was worse than leaving it free:
  16,659 against 10,480.
- Picking the sharper direction from the fit with a free rate failed in 1 of 100 runs, by 16 µs: one lucky packet of
  the loaded direction tilts that fit.
- A route that ramps spreads the windows as load does, and gave jumps of 4.5 µs until a sharp window ruled the mode out.
- On ten switches, half of the declaration's slack is error: 1,121 at 2 µs and 5,132 at 10 µs.
- With a lasting 80% and 50% load, the median is 856 against 9,141, but 1 of 100 runs still reaches 13 µs.

## Two-way ramps

A ramp's start and end leak into the phase while a burst hides one direction, and the error then stayed as a
difference of the excesses. For 54 s after equal ramps, that difference now returns to the phase. A ramp below
the floor counts as two-way, because no queue shortens a path. Access link with bursts both ways, a ramp and
its reverse, mean RMS / worst error of 60 seeds:

| Each direction changes by | 0.5.0 | Now |
|---|---|---|
| +30 ns/s | 241 / 539 | 36 / 396 |
| -30 ns/s | 249 / 721 | 38 / 229 |
| +100 ns/s | 78 / 256 | 17 / 244 |
| -670 ns/s | 55 / 389 | 21 / 401 |

The transients remain. A random walk of the ramps in proportion to their size took +30 ns/s to 25 / 269, but left
some runs off by the whole change, up to 20 µs. At 3 ns/s the result is still 339 / 662: with a TCXO, those
packets also fit a queue that grows in one direction.
