# When a calibration may apply

## Problem

0.7.0 recognized a route by the statistics of its round trips: 781 lines and 15 constants. A guess narrowed the bound, so a
reroute of (-8,000, +8,300) ns that a restart or a load hid locked 8 µs off in 4 of 40 runs. On an unchanged jittery route, 34 of 40 restarts did not lock.

## Options

| Option | Result |
|---|---|
| Apply it only on a declared stable route | Sound, but every existing configuration loses its lock when GNSS fails |
| Apply it while the set is narrow and has no gap | Any partition or load ends the lock until GNSS returns, even with an OCXO |
| Report the set widened by the worst proven fall of a delay | Sound for one reroute of any size. By calculation it adds 500 ns or more to every radius, which ends transmission, and it still assumes a single reroute. Not built |
| **Prove each limit from the opposite direction** | Chosen, beside the declared stable route |

The proof is the calibration's own: an upper limit D on one delay gives F - D for the other. Any true set gives D, also the link's own and the
node's holdover. A proof within a tolerance renews the limit in force. After a gap the limit is what the next proofs give, so the bound stops growing
at the holdover's value, on the old route or on a new one.

## Wrong guesses

- A fixed tolerance of 2 µs would accept (-800, +1,100) ns after a load, which 0.7.0 refused. It is now 500 ns plus the link's usual excess.
- The limits from a holdover cannot wait for a horizon, as a calibration does. The set ages meanwhile, and no later proof renews them.
- Capping every proof at the calibration hid that the other direction had lengthened, and the estimate stayed 8 µs off. Only an independent source, which may be spoofed, is capped.
- A block that spans a reroute has a gap below both routes. It discarded the calibration just as its route returned.
- Restarting the set at each rollback let a spoofed receiver cost the link's narrow set: 3,471 ns instead of under 700.

## Figures

`simulate`, eight radios, a 5 µs budget, `locked_ratio` over 410 s with an outage of 400 s. The last two columns of the first six rows have no false bound. The stable route is a false declaration in the last two rows.

| Oscillator, jitter | Event | 0.7.0 | Changeable | Stable |
|---|---|---|---|---|
| TCXO, exponential 300 ns | None | 1.00 | 1.00 | 1.00 |
| | 60 s of load | 1.00 | 1.00, no transmission afterwards | 1.00 |
| TCXO, gamma(2, 1,500 ns) | 60 s partition | 0.66 | 0.80 | 0.85 |
| | Restart | 0.87 | 0.96 | 1.00 |
| Crystal, exponential 300 ns | Restart | 0.99 | 0.28 | 1.00 |
| Crystal, gamma | None | 0.89 | 0.04 | 1.00 |
| TCXO, gamma | Partition hides (-1,500, +1,800) | False bound | 0.17 | |
| Crystal, four switches at 60% | (-3,000, +3,300) | False bound | 0.03 | |

None of 100 such cases gave a false bound on a changeable route. The cost is the crystal: its set grows by 2 µs between two good packets, and the
packets then fit a reroute. A larger tolerance would keep that lock, and allow a false bound of the same size.
