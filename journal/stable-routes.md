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

## Independent test

`simulate`, one radio, six kinds of jitter and four oscillators, 200 random schedules a row.

| Schedules | False bounds | Remark |
|---|---|---|
| No key, up to 12 reroutes of 2.6 to 9 µs, some hidden by load, partitions or restarts | 0 | |
| The same, flapping every 0.3 to 14 s | 0 | |
| No key, reroutes of 0.3 to 2 µs | 1, by 161 ns | Below the tolerance, a stated limit |
| No key, reroutes of 100 to 400 ns in one sense | 32, by up to 1,365 ns | The same limit. It adds up: 18 reroutes of 60 ns give 723 ns on a quiet link, as in 0.7.0 |
| Stable route, with restarts, power cycles, pauses, load and PHC resets | 0 | |
| A receiver spoofed 1 to 60 s before the outage | 12; 0.7.0 has 22 | All are pulls of 100 ppb. No step gave one |

One-way queues of 0.5 to 50 µs on a proven link, 120 schedules: the worst error is 985 ns, and each is within 20 ns of 0.7.0's.
Longer routes that return on a surveyed link, 600 schedules: one read had a false bound, 0.1 s after a return and before its refutation.

`run`: four radios calibrated under 0.7.0, lost GNSS, and restarted as this release, three of them with the key added. Two more ran only this release.
After kills, two power cycles, a restart of the relay and a pause, each locked within 4.5 s. The worst error was 670 ns, with no violation.

### Could a sound node lock?

Two worlds give the same packets if one has a reroute of (-d, +d) where the other has none, and its clock is d further off.
So without the key, the bound after a gap is at least the phase that the oscillator could have gained in it.

| Case | Answer |
|---|---|
| A power cycle or PHC reset in an outage | No. The phase is free, so d can be as large as a one-way delay. 0.7.0 locked in both worlds |
| The receiver returns after that | Yes, and it now does: [the first lock waited in vain](bugs/first-lock-waits-for-wide-links.md) |
| A TCXO, a 60 s partition and a budget of 2 µs | Marginally, and [it does not](bugs/partition-on-changeable-route.md) |
| A queue that stands in both directions, or a floor 3 µs too low | No. The queue can move to the shortened direction at the reroute. The two lock checks that were dropped for this now run on a stable route |
| Steady jitter of microseconds, and a drift limit of 5 ppb/s or more | Not shown either way. The oracle says yes, but it needs no survey margin and allows no reroute between good packets. This is the relock miss of `route-within-scatter` and `shorter-route-matches-briefly`, which 0.7.0 did not have |

The oracle's new asymmetry after a gap is therefore a correction. It keeps the oscillator's limits across the gap, and still reports the misses of the third and last rows.
It ignores that assumption 8 excludes reroutes below the tolerance, so it can excuse a miss that is within 2 µs of the budget.

`run`, eight crystals with gamma(2, 1,500 ns) jitter that restart in an outage: all lock with the key, none without it, and one in 0.7.0.

## More proofs on a jittery link

The oracle was right about steady jitter: a sound node can lock, with more packets. A limit is lost for good in one gap between proofs, so a controller that waits for a wide bound is too late.
A node that follows a changeable calibrated route therefore asks for 128 Hz at once, if one packet in eight is over 125 ns from the floor and the oscillators can gain 500 ns in a horizon.

Runs that stay locked (`simulate`), with `jitter-on-changeable-route.toml` for 400 or 600 s, from seed 11. Each change is on top of the one to its left.

| Oscillator, jitter | Before | 64 Hz within the budget, from 250 ns | 128 Hz from 125 ns; the node's set proves too |
|---|---|---|---|
| Crystal, exponential 1,500 ns | 0 of 3 | 2 of 3 | 4 of 4 |
| Crystal, gamma(2, 1,500 ns) | 0 of 3 | 2 of 3 | 4 of 4 |
| 5 ppb/s, four switches at 60% with 12 µs frames | 0 of 3 | 3 of 3 | 4 of 4 |
| Crystal, the same | 0 of 3 | 0 of 3 | 1 of 4 |
| Crystal, four switches at 70% with 1.2 µs frames | 0 of 3 | 0 of 3 | 2 of 4 |

- A constant 64 Hz lost the last two rows, and a constant 128 Hz kept them on every seed. What remains is the start of the outage, when the link's set is that of 16 Hz.
- Keeping the rate beyond the budget, until the set is a quarter of the round trip, gave no further lock.
- The node's own set had proved delays only after the calibration was lost. Just after the receiver's loss it is ten times narrower than the link's, so it now always does, capped at the calibration as an independent source is.
- `run`, the gamma row with seed 12 for 140 s: locked 0.996 of the time, with a worst error of 175 ns and no violation.
- The cost is eight times the packets for such a node, only in an outage. A declared stable route needs none of it.

An independent test spoofed the receiver 1 to 40 s before the outage, with steps, pulls and ramps, and added a reroute or a restart to half of 240 schedules. None had a false bound from 50 s into the outage on.
When 20 such crystals on one relay lose GNSS together, its 15 other radios keep their rate. With a capacity of 1,500 exchanges a second, one node ends unlocked, and with 700, 18 do.
