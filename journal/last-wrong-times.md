# The last six wrong times

All figures are `simulate`. Five were bugs, and one is a limit.

## A floor that is false by less than the timestamp errors

Index 3108 of 0.7.0's `sweep --seed 551001` had a false bound that 0.7.0 did not have. An edit raises `min_round_trip_ns` to 333 ns above the floor.
Two single exchanges rarely refute that, because their timestamp errors may be larger. The polygon combines the best packet of each direction, so it shrinks to a few ns,
breaks, restarts and shrinks again. Rule 10 should have restored its width. But it took that width from the lowest measured round trip, which was 548 ns below the
declared floor, so the width to restore was negative. The bound was the grandmaster's 40 ns and little else.

It was no regression: 0.7.0 has a slack of 0 ns on that schedule, and fails on other packet seeds.

| Least slack in ns; seeds of 20 with a false bound | 0.7.0 | Before | Now |
|---|---|---|---|
| The schedule | 0 | Below 0 | 27 |
| Its edit, 40 s after the start | -2; 1 | 11; 0 | 24; 0 |
| The same with 280 ns too much, which the packets hardly contradict | 19; 0 | 29; 0 | 29; 0 |
| The same with 400 ns, which soon refutes the floor | -3; 1 | 8; 0 | 8; 0 |

| Option | Outcome |
|---|---|
| Refute the new floor by the round trips from before the edit | Not built. The edit may follow a longer route |
| Fit blocks of exchanges on every link, as the survey does | Not built. Every radio would pay for it |
| Always restore the width of an exchange at the declared floor | Not built. It widens calm links whose timestamp errors are near their limit |
| **Restore it once the link has contradicted its limits** | Chosen. Within the limits no link does. One wrong timestamp costs at most the timestamp limit, and nothing if the floor has slack |

## A small disagreement of two grandmasters

`broken-limits/failover-in-small-disagreement` has two causes. Each change is on top of the one above it.

| | Unsafe seeds | Cause |
|---|---|---|
| Before | 6 of 40 | |
| A dispute before the first lock needs evidence to end | 2 of 40 | A queue widened both sets until they overlapped, and the node locked to the wrong one. Rule 4 had that memory only after the first lock. The size of the error was limited only by the queue |
| One polygon takes both sets | 0 of 60, but still the file's own seed | Each set is narrow at one end at a time. The boxes were first disjoint after 20 to 40 s, and the packets conflicted after 1 to 2 s |
| It takes each source's set at its newest exchange | 0 of 61 | Just after a start, the uncertain rate widens a set by several ns before the next decision. Keeping the polygon all the time, the first guess, changed nothing |

The polygon exists only while the sets' middles are half a radius apart, so a calm node pays one comparison. On seeds whose packets prove no conflict, the bound is still false by up to 175 ns.
So it is in index 10308 of `sweep --seed 880123`: the oracle finds that conflict from the packets between the radio's two parents, which the radio never sees.

## The other three bugs

| Bug | Fix | Rejected |
|---|---|---|
| A denial could not pass on a refutation of over 256 s | A reserved octet of the premises has the exponent of the largest shift. It is stored, so a second restart keeps it | The server's present radius: it is gone after `reset-clock`, which a cut-off client can miss |
| A feeder that joined ts2phc missed `ts2phc.nmea_delay` | Version 4 logs the NMEA time before it adds that option. The feeder had used only its fraction. It now compares the whole second, by the leap table | Refusing every such log, which was tried earlier |
| A 0.6.0 state file on a full disk matched any configuration | It is rewritten in place with a digest of the declarations, about 20 bytes. If that fails too, it is deleted, as any other outdated file | A mark in the file's time or name, which a copy loses or a rollback cannot find |

## The limit

A relay starts with a false `delay_asymmetry_ns` of d on its only source. Take that world, and move the relay's oscillator by d: the declaration is now true, and the links to its clients have an
undeclared asymmetry of d. No timestamp changes anywhere. In the second world the relay has a working path within its limits and must lock, and in the first it must not.
A forwarded objection cannot help, because it exists in both. `FalseLimitTest.RelayCannotTellItsOwnFalseOffsetFromThatOfAClient` runs both worlds.
