# Aligning roots that list no path to each other

All figures are `simulate` unless marked. The mechanism is in [src/neighbor](../src/neighbor/README.md#roots).

## Problem

`neighbors/no-grandmasters` gave a relative bound of 3,074 ns on seed 663405, against a limit of 3,000. The true difference was the tail, and the width was not:

| Seed | 663404 | 663401 | 663402 | 663403 | 663405 |
|---|---|---|---|---|---|
| Maximum relative bound, ns | 1,602 | 1,956 | 2,207 | 2,756 | 3,074 |
| Maximum true difference, ns | 156 | 526 | 932 | 1,506 | 1,654 |

Carrier's six first-level relays list each other in three pairs, so the [common holdover](common-holdover.md) leaves three roots. On that seed, radio-1-0-0 and six second-level relays list no path to the highest,
and every third-level relay does. Each root holds a rate that includes up to 1 ppb of wobble, so two can part by over 2 µs in 15 minutes.
The earlier three seeds had hidden this: few pairs straddle two roots.

Carrier's first two levels with 40 pairs show the same in a thirtieth of the CPU time.

## Options

| Option | Verdict |
|---|---|
| Stay on the first parent without grandmasters | Suits only pairs that share a first-parent ancestor, as the lab's do. Real neighbours need not |
| Choose the root that most nodes reach | Each of carrier's roots is out of reach of some radios |
| Each node steers to the mean of its parents | Not built. Two nodes with different parents still differ by up to half of the roots' spread |
| Radios steer to their neighbours | Not built. A relation's midpoint moves by hundreds of ns in a burst, and the errors add over a graph of thousands of radios |
| **Common clients report the difference upward, and the lower root steers** | Chosen |

## Decisions

- **The report is part of the anchor request.** That reaches every parent once a second, and only where a radio has neighbours. Other networks send and steer as before.
- **Only the held rate changes,** by a proportional and an integral term with a time constant of 40 s. Clients take a parent's rate from each reply, so no radio needs a fast slew, which would widen its commitment.
- **A root waits until its set's radius exceeds 1.5 µs.** Leaving the middle of the set widens the absolute bound, and by then no radio below it transmits. It also keeps clients from moving a clock that is still useful.
- **The client reports only what it chose itself:** a higher root whose bound is at most 1.2 times the lower one's. So a TCXO does not lead an OCXO.
- **The median** of the clients' reports ignores a wrong one among several. A single client, or one that claims a higher root, can steer the root within its set. The bound stays true.

## Gain

| Maximum relative bound; true difference, ns | Before | After |
|---|---|---|
| Carrier's first two levels, seeds 1 to 4 | 1,184 to 2,632; 596 to 2,131 | 732 to 935; 139 to 270 |
| `neighbors/separate-roots`, seeds 1 to 5 | 1,334 to 3,795; 893 to 3,418 | 495 to 726; 55 to 308 |
| The same on seed 2 for 300 s, `run` | | 713; 275 |
| Seed 2, and the grandmaster returns after 800 s | 15,807; 7,502 | 695; 308 |
| Carrier, seeds 663405 and 663403 | 3,074 and 2,756; 1,654 and 1,506 | 1,910 and 1,614; 346 and 177 |
| Carrier, the new seed 7721 | | 1,753; 175 |

`transmit_ratio` is the same to six digits on the seeds of the first two rows. Seed 2 also ran with 15 pauses of the roots, relays and common radio, a crash of a root, a 500 s pause of the common radio and a
standing queue at it, without a violation. A silent step of a root gives the same violations as before.

## A second cause

On seeds 11 to 20 of the first two levels, the true difference still reached 439 ns, and was growing. A relay had stopped following its active parent 400 s into the outage, as it also did without the alignment.
The steering takes any growth of a source's radius since it last followed for a queue. In a holdover, that radius grows by tens of ns a second, so one interruption lasted for the rest of the outage.
The radius of a parent with a frozen label no longer counts, if it is within 1.2 times the node's own and that exceeds 1.5 µs.

By itself, that took seed 17 from 1,036 and 439 ns to 808 and 227, and seed 15 from 936 and 326 to 792 and 261. The tables above precede it.

## What remains

- A root follows only the highest root that it hears of. Two higher roots whose only connection is a lower one stay apart.
- The goal of 1.5 µs is now limited by the width: eight links declare about 1 µs, and bursts on several of them add the rest.

## Independent test

76 random pairs of chains lost both grandmasters for 400 to 560 s, with crashes, pauses and partitions of relays and common radios. None has a violation, and the mean `transmit_ratio` is unchanged.
In one, the relative bound reached 2,859 ns for a moment when the grandmasters returned to a tree that was 1 µs off. The true difference was 378 ns.
