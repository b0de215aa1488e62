# Scenarios from outside the sweep

## Problem

The node was fixed against the sweep until 7 of 10,000 schedules failed. That says little about
conditions that the generator never draws:

- Phase steps below 10 µs, frequency steps below 300 ppb, ramps below 20 ppb/s, and any silent fault
  in the first 150 s or from boot.
- Outages that end after more than 65 s, delay ramps longer than 10 s, and reference losses above
  2.5 ppb.
- Bursts and standing queues with a narrow delay range, and one event that fills both directions.
- Rates below 16 Hz, serial chains deeper than 8, loss above 5%, and a late relay at a full parent.

## Method

A model that had not written the node wrote 54 families of scenarios from the promises and the
scenario format, before it read the generator, and 17 more afterwards. Each draws a chain, ladder,
ring or mesh with the carrier's classes, and varies one kind of fault or link. The script was a
throwaway and is not in the repository. Its useful cases are the files with descriptive names in
`scenarios/regressions/` and `scenarios/known-failures/`, and six of `scenarios/faults/`.

Widening the sweep was rejected: several families cross the limit of what a node can detect, and a
sweep must be able to pass.

## Results

`simulate`, 100 new seeds of each family, 7,100 runs. The later commit also has the
[stricter checker](checker.md). No run crashed or was refused.

| Failed runs | ba62c51 | b252bdd | What remains |
|---|---|---|---|
| Frequency ramps | 33 | 0 | |
| Phase steps | 7 | 0 | Steps of 300 ns failed on other seeds at c8355a8 |
| Frequency steps | 15 | 10 | 20 to 50 ppb, mostly detected after the 10 s excuse |
| Silent faults with bursts at the grandmaster, or other events | 14 | 0 | |
| One of three grandmasters wrong from boot | 21 | 0 | |
| Route changes | 8 | 0 | |
| Full relays | 32 | 0 | |
| Reference loss within the declared offset | 12 | 3 | A step of 1 ppm exceeds the grandmaster's bound before its next update activates |
| Queues and bursts with a minimum delay | 27 | 16 | Queues of nearly constant delay, mostly over the start of a link. Errors reach 1 ms |
| Bursts of constant delay with `min_round_trip_ns` | 1 | 1 | **Open.** The declaration should cover this |
| Low rates and poor links | 4 | 2 | `relock` at 2 and 4 Hz, and at 70% loss |
| One of two grandmasters wrong from boot | 29 | 29 | Undecidable. No node locks |
| Reference loss beyond the declared offset | 29 | 29 | The report names the broken limit |
| Too few client slots until a relay boots at 80 s | 7 | 8 | The scenario leaves too little time |
| Total | 239 | 98 | |

Rings, meshes, islands, one-way cuts, flapping, restarts, late starts, late control messages, cheap
oscillators, temperature ramps and chains of 24 failed on neither commit.

The worst finding was a slow ramp of the only grandmaster early in a run: the relays disputed it,
ended the dispute 40 s later and locked 7 µs off. Between the two commits, a standing queue in both
directions gave bounds of a few ns in 41 of 100 runs, from an inverted link interval.

## Live

`run`, 94 of these scenarios on three intermediate commits, up to 36 at a time on one loaded 32-core
machine, 18 of them chosen for `kernel` timestamps. 93 passed, and none was void. The other has
floors below 1 µs and declares nothing, so the loopback delay alone fills its budget. The independent
checker gave the same verdict on the 89 traces that it read, after two corrections for steps of 1 to
37 s.
