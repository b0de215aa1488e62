# Explaining a failure in the report

The report of `own-ramp-ends-during-pause` showed a worst error of 97 ns above a violation of 525 µs,
because its headline and charts covered only radios. Re-locks went to the latest event in time,
whatever it had touched.

## Histories

The failing node is known only after the run, and for liveness only after the oracle.

| Option | Cost for 30,000 radios, computed | Result |
|---|---|---|
| Run again and trace the node | Twice the time | Impossible for `run` |
| Keep every read | 3.2 GB for 560 s | Too large |
| Largest error and least bound of each period | 60 MB | Draws crossings that never happened |
| The most severe read of each of 250 periods | 90 MB, twice that at the end | Chosen |

## MTIE

The unfiltered series at 16 Hz takes 1.5 GB for 30,000 radios and 400 s, so it covered 32 radios and
missed the worst. The G.8271.1 mask starts at 1.3 s and applies after a 0.1 Hz filter, so one filtered
sample a second is enough: 48 MB for all radios. `stability` stays for readers of report version 1.

## Causes

The first version considered only the published chain. In `own-ramp-ends-during-pause` (`simulate`) it left
a radio's outage of 0.24 s without a cause, although it followed the return of its wrong standby. Standbys now
count when no event touched the chain.

## pktSelected2wayTE

The checker of a live run does not see packet delays, and a standby link has too few packets. A probe of the
path model serves both modes and costs a sweep nothing, because it runs only when a report is written.
