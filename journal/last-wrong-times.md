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

## Independent tests

### A ramp on a changeable route

A route's proofs come from the link's own set and from the node's. When a ramp compresses those, the limits rise and the margin falls with the set, from 246 to -55,672 ns in
`ramp-on-lost-calibration`. So rule 10 saw no deficit. It also restored at most the narrowest width since the set began, which after a partition is the calibrated one.

The table counts `bound` violations on one radio, at six ramps from -100 to 50 ppb/s.

| Option | That scenario | Ramp as GNSS ends | After a partition of 60 s | Of 200 s | Cost within the limits |
|---|---|---|---|---|---|
| Before | 1 | 2 | 5 | 6 | |
| The own set proves no more than the highest earlier limit | 0 | 0 | 5 | 6 | `receiver-lost-before-calibration` transmits 47% instead of 96% |
| That ceiling falls to what an unqueued packet proves | 0 | Not run | Not run | 2 of 2 | Not run. The node's set raises the limits too |
| **Restore the width that the set has kept for a horizon** | 0 | 2 | 0 | 2 | None in 11 scenarios of changeable routes |
| That, and no proof beyond a verified calibration | 0 | 0 | Not run | 2 | A link is not calibrated again after a route flap |

The four that remained are [fixed](bugs/slow-ramp-after-partition.md).

### Two more limits

- **Indices 6147 and 7449 of `--lifecycle dated --seed 361001`.** The oracle takes a link-only reply to carry its sender's knowledge, but an unlocked relay must serve no time.
  Move both relays and their client by the false asymmetry: every limit is then true, if the unlocked relay declares a wider one, and the client gets the same timestamps and must lock.
  `FalseLimitTest.UnlockedParentCannotRevealTheFalseLimitOfAnother` runs both worlds. A delayed first lock would not help: that relay may never lock, and the client of 6147 has locked before.
  A request with the client's time, to which the unlocked relay could object, would. It needs a new wire field, and was not built.
- **Index 3988 of `--seed 361002`.** The PHC steps back before the restart, so the time and the bound are right. The restored page is that of a crash at the time of the backup, after which
  the holdover must be healthy. A reset count in the state file would reveal this restore, but not a snapshot of both files, and was not built. `test_fault_scenarios.py` runs both worlds.

Both have since been [fixed](claims-to-unlocked-relays.md), except for the snapshot of both files.

### The five fixes

| Test | Outcome |
|---|---|
| 60 trees below two grandmasters at opposite error limits, with faults | **6 false alarms**, 5 of them lasting. After a standby's power cycle, the joint polygon composed its link-only exchanges with the time that it had served on its previous oscillator. Now 0 |
| A 0.6.0 state file that allows no write, as on a full copy-on-write disk | **Deleted**, although no limit had changed. The first digest is now a symbolic link, which needs no data block |
| A feeder that joins at each of ten seconds around a leap second | No wrong second |
| Refutations of 257 s, 1,024 s, -1,000 s and 1,024 weeks (`run`) | Covered below a denial |

### A wide relay that split its branch's vote

In index 1848 of `sweep --seed 3803`, a radio's parents were a first-level relay with a false offset, a correct one, and a deep relay below the correct one. The deep relay's wide set overlapped both,
so its half of the branch's vote outvoted the relay whose time it repeats. A set is now cut to the narrowest one of its branch, if they overlap. Within the limits that changes no vote for true time.
Of six packet seeds, three had a false bound, and none has now: `broken-limits/wide-relay-splits-its-branch`.
