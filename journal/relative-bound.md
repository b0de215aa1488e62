# A bound between neighbouring radios

The proof and the messages are in [src/neighbor/README.md](../src/neighbor/README.md). This is why they are so.

## The problem

Handover and TDD interference depend on the difference of two radios' clocks. The only bound on it was the sum of their absolute bounds: 1,492 ns for two radios of one relay on carrier,
and 71 µs after 15 minutes without a grandmaster, while they differed by about 100 ns. An offline sum of the nodes' link sets gave 431 ns in the median and 562 at most for the first case, and 1,294 ns for the second.
It used the neighbour's instantaneous clock, which no message can: the neighbour may start a slew of 100 ppm just after it has sent, which is 25 µs before its next message.

So there are two problems: to relate the two oscillators, and to know the neighbour's clock against its oscillator in the future.

## Relating the oscillators

| Option | Verdict |
|---|---|
| Timestamp exchanges between the radios | The path between two cell sites has no declared limits, so the bound would be half its round trip |
| The chain's sets in each reply | Event messages have 368 bytes and no room, and their size is part of every commissioned floor |
| Relays push a table to all clients once a second | 3 to 5% more packets for networks that have no neighbours |
| **Clients pull the table, and relays pull only while a client does** | No packet and no work without neighbours, and no setting on a relay |
| Only the active chain | A failover would part two radios of one relay until they share an ancestor again, and a queue at that relay could not be bypassed |

- **The rate is the instantaneous one.** A link's set limits the slow part of a rate. Two sets of one oscillator need not split it alike after an edit, or with SyncE, so their slow rates cannot be intersected.
  Adding the wander to the rates removes the question, and costs 2 ppb over a quarter of a second.
- **Drift limits add along the path,** although the relays in between cancel. That counts 0.073 ppb/s twice a hop over about a second, and needs no knowledge of the anchor's limits.
- **Loops.** Relays that serve each other would pass an anchor back and forth for ever, a false one too. A relay uses only its shortest paths, and a hop count ends the rest.
  The demand for tables has the same problem, so a request carries a lifetime that each hop shortens.
- **Which 27 anchors.** Carrier has up to 100 relays within seven hops above a radio. The 27 narrowest reach three hops, and miss the ancestor of a pair that is eight links apart. So the first and the active parents come first.
- **A grandmaster is no anchor.** Its oscillator is steered, and leaves its limits when the reference is lost. True time replaces it, for 80 ns more.
- **True time is not intersected with the relays.** With a spoofed grandmaster on one side, a partial overlap would cut the truth out of a set that needs no grandmaster.

## The commitment

| Option | Verdict |
|---|---|
| None: 200 ppm from the message on | 50 µs at 4 Hz |
| An envelope of time | Whether a record stays inside depends on its whole slew, and a restarted process would need each envelope |
| **An interval of rates** | Enforcement is one clamp after the record is built. The present rate is always permitted, so the clamp cannot break the slew limit |
| Store the commitments in the checkpoint | A lost or restored file, or a configuration without neighbours, would lose them |
| **Tie the expiry to the page** | The expiry is the record's activation plus a constant, and the record's own two rates satisfy every commitment. A restarted radio needs nothing else |
| Release on the neighbour's acknowledgement | Would save a second of a fast slew, once for each outage. Not built |

- **A commitment must widen before the clock may leave it.** Each includes the rates that the last update requested before its clamp. So a fast slew starts when the last commitment from before its cause has expired.
- **1.25 s** outlasts three lost messages. It is also the whole cost: a muted radio returns that much later from a fast slew.
- **The steered PHC needs its own clamp.** The first plan was to bound it by analysis. But its coarse correction removes a deviation in 1/16 s, so a pause just then overshoots by 16 times the deviation a second, and that compounds.
  A driver that may clear the adjustment adds the rate 0.
- **A new epoch cannot be prevented,** since a power cycle has no memory. Holding the first lock back for 1.25 s was considered, and dropped: a restored page steps the clock without any daemon.
  The reading names the neighbour's epoch, and a free-running radio sends messages that void the bound.

The page is full, so the records are a fifth section after it in the same file. They get the two slots, the checksum and the restoration of the others, and old readers never see them.
A reader needs a descriptor for that. `synctree_open` keeps none, and a program may close all of its own, so the neighbours have their own handle.

## Figures

All are `simulate`, in ns, with no violation. "Small" has 20 relays in two levels with bursts, and 64 radios in 60 pairs of one relay. "Slim" is four relays of each of carrier's eight levels, with 30 pairs.

| Pairs of one relay | Network | p99 | Maximum | Packets |
|---|---|---|---|---|
| The first version | carrier, 200 pairs, one seed | 518 | 749 | |
| The same | Small, three seeds | 529 to 553 | 644 to 729 | 1 |
| Standbys at the base rate while the active link is 30% wider than at its best | Small | 497 to 505 | 596 to 613 | 1.06 |
| And committed rates of the set and 46 ppb, in place of the set and 100 ppb | carrier, 200 pairs, three seeds | 484 to 485 | 590, 609, 655 | |
| The same | Small, two shorter seeds | 494, 501 | 574, 615 | 1.06 |
| 8 messages a second | The same | 490, 498 | 612, 631 | 1.13 |
| **Standbys from 20%** | The same | 480, 487 | 563, 609 | 1.11 |
| Standbys from 12% | The same | 466, 475 | 522, 637 | 1.19 |

With the chosen values, scenarios/neighbors/one-relay.toml (100 pairs for 180 s) gives a p99 of 468 to 478 and a maximum of 548 to 589 on seeds 111 to 120. The maximum rises with the pairs and the time.

- **What stops 450.** Two access links declare 334 ns. The rest is the wait for an unqueued packet, 35 ns of ageing between two messages, and the radios' true difference.
- **The maximum is a burst.** A one-way burst at a relay takes one side from each radio, and so both sides from their difference. Each then grows by about 20 ns a second, for up to 15 s.
  A standby at 1.5 Hz has an unqueued packet every 4 s, so it helps only at a higher rate. The remaining peaks do not follow the threshold, which suggests bursts at all three parents; they were not traced.
- **A wrong guess:** that the rate of the messages matters. Twice as many gain 4 ns.
- **A brief slew committed to 100 ppm.** One seed of slim had a bound of 26 µs for a second: a muted radio in holdover asked to remove some 250 ns at the maximum rate.
  A commitment now spreads such a slew over 1 s, or over 0.11 s if a lock waits for it.

### Without grandmasters

| Slim, 15 minutes, seeds 301 to 310 | Range over the seeds |
|---|---|
| Maximum relative bound | 1,041 to 2,687 (seed 307 after the fix above) |
| Maximum true difference | 149 to 1,952 |
| Maximum absolute bound | 36,200 to 37,400 |

On carrier (scenarios/neighbors/no-grandmasters.toml, 200 pairs, seeds 201 to 203), the p99 is 1,579 to 2,269. The maxima are 2,598, 2,881 and 3,055, with true differences of 1,539, 1,691 and 1,816.
So one seed in three misses 3 µs. These runs and slim's other nine preceded the spreading of slews, and had the threshold of 30%.

The bound is about 1 µs wider than the true difference, and that difference is what misses the goal of 1.5 µs. When the grandmasters stop, the leases of all parents end within about 0.1 s of each other,
and some nodes change to a standby whose lease lasts a few milliseconds longer. They stay there, because no source is usable, and frozen labels can forbid the return.
Two radios of one subtree then follow the oscillators of two first-level relays. The remedy is in parent choice: one island for all relays that reach each other, or no change to a parent whose lease is ending too.

With the [common holdover](common-holdover.md), seed 203 had a true difference of 191, but a maximum bound of 71,598. Most relays then follow a parent other than their first one.
One count of detours was 0 on every mixture of first and active parents, and those filled a depth-8 radio's table before the common relay, seven hops up. So that pair fell back to true time.
With a count for each of the two chains, seeds 201 to 203 have a p99 of 1,176 to 1,295, and maxima of 1,633, 1,891 and 1,744, with true differences of 160, 457 and 274. No other seed was run.

### Safety

3,500 schedules of the sweep, half of them with `neighbor_pairs` (which needs two radios below a common relay), have no violation of `relative_bound`. Each of the 28 mutants of its terms fails a test.
30% of the lifecycle schedules have a second radio as a neighbour, and half of those stop it 0.1 s before the end of a random event.

### Cost

A reading of `synctree_read_neighbors` takes 1.8 µs for one neighbour and 6.1 µs for 32 (`run`, through ctypes, on a loaded host). Three `pread` calls are most of the first.

## The checker

Two radios are never read at one instant. Each keeps its reads, and at the end the neighbour's error is taken as the hull of its two reads around each instant, which are 1/16 s apart.
A violation is a published interval that misses that hull. It is stricter than a check of the magnitude, and both ends of the interval are public.
A read takes 24 bytes and 12 for each neighbour, or 2 MB for each radio and hour.

- **A neighbour's false limit counts at the time of its commitment.** Schedule 5551 of seed 361002 had a stopped radio whose page kept a commitment from 0.5 s before the neighbour's correction. Nothing can recall that.
  A false edit after a commitment no longer excuses it. 1,400 schedules have no violation under this rule.
- **That excuse has an age limit.** The committed rates contain the true rate, so the neighbour leaves them by at most 100 ppm, while an expired bound grows by 206 ppm.
  The excuse ends when 100 ppm has covered the sum of the scenario's false edits: at an age of 1.55 s for 30 µs. A limit from the excess at the first read would need no sum,
  but a running radio derives the record again from new anchors, which can raise the excess later.
- **The excuse for a grandmaster's fault is needed.** When both step, the radios dispute both relays, drop those anchors, and use true time, which was false for 0.1 s. The reading then has no `common_relay`.
  The excuse is still wider than that, since it also covers readings through a relay. It was not narrowed, because a calibrated link rests on true time. With one faulty grandmaster, no reading needed it in 26 runs.

## Independent test

It found the full table above, the checker's rule, and [a standby's frequency fault](bugs/standby-step-cuts-relative-bound.md). These held:

| Mode | Cases |
|---|---|
| `simulate` | Link flaps with PHC resets, also under a pause; power cycles, lost files and restored snapshots of a radio, its relay and its standby; 33 radios with 32 neighbours each, on links with 20% loss and copies up to 5 s late, signed and unsigned |
| `run` | Steered `i40e`, `mlx5` and `ice` through flaps, and through a kill and a pause around a fast slew |
| Daemons | A one-sided entry; a relay of 0.7.0; a downgrade; a paused reader's daemon; a deleted, truncated, restored or overwritten page; bad tables |
| Sanitizers | The unit tests of relations, commitments and simulated pairs |

A radio without neighbours that restarts within 50 ms and then needs a slew of 20 µs locks 0.8 s later than before. Without such a slew, `transmit_ratio` stays 1.
A restart as a relay keeps the page but not the commitment, which the manual now says.
