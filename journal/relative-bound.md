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

All are `simulate`. FIGURES

## The checker

Two radios are never read at one instant. Each keeps its reads, and at the end the neighbour's error is taken as the hull of its two reads around each instant, which are 1/16 s apart.
A violation is a published interval that misses that hull. It is stricter than a check of the magnitude, and both ends of the interval are public.
A read takes 24 bytes and 12 for each neighbour, or 2 MB for each radio and hour.
