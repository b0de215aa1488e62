# Parent choice by a lasting advantage

## Problem

Three faults, all in `simulate` on 0.7.0 with a budget of 2 µs:

- A radio changed its parent 63 to 84 times with no fault. The rank compared the instantaneous bound with 80% of the budget, and the hold-down
  counted how long a source had been usable, not how long it had ranked better.
- After an upstream restart, a relay stayed on a wide detour for the 20 s hold-down, which each further restart reset. Its own bound was
  within the budget, but its radios' bounds were not.
- A relay followed a fading uplink up to 80% of the budget, beside a path of 570 ns.

## Options

| Option | Result |
|---|---|
| Rank by a 4 s mean with thresholds of 80% and 68%, and let a relay move for a gain of 6% of the budget above 30% of it (the prototype) | Fixes the three scenarios. Not built: at the default budget of 5 µs its rule starts at 1.8 µs, so it never acts for radios that are locked but cannot transmit. The mean also lags a growing bound by 4 s |
| Each client reports its subtree's margin to its parent, which moves only when that is used up | Exact, and needs no share for descendants. It needs a field in Delay_Req and a path from the server's workers to the node. Not built; it is the right successor once reports travel up the tree |
| Instantaneous bounds, with a timer for each standby that runs while its advantage is continuous | Chosen. No mean is needed: noise only resets the timer |

The chosen rule has two limits, the budget and 1.5 µs. A standby of the same grandmaster (on a relay: and no deeper) already narrows the node's
set by rule 4, so it never overrides a priority. That keeps the rule out of most trees.

Each departure from a source that had worked adds 1 to a count with a half-life of 5 minutes, and both delays are multiplied by 2^(count - 1).
The short delay is 0.5 s and not the prototype's 2 s, because three restarts in a row would otherwise back off to 8 s.

## Figures

Before and after, seeds 11 to 13 for the first three rows and 1 and 2 for `scenarios/selection/`.

| Scenario | Figure | Before | After |
|---|---|---|---|
| Oscillation | Parent changes | 63 to 76 | 0 |
| Detour | `max_relock_s`; `transmit_ratio` | 36 to 37; 0.65 | 1.3 to 1.4; 0.97 |
| Fading uplink | The same | 31 to 35; 0.78 | 0; 0.998 |
| `marginal-parent` | Parent changes | 42 and 59 | 0 |
| `narrower-path`, default budget | `transmit_ratio` | 0.0004 | 1 |
| `flapping-path` | Parent changes; `transmit_ratio` | 0; 0.005 | 15; 0.53 |
| carrier-chaos, `radio_scale = 0.005`, seed 11 | `transmit_ratio`; most parent changes; worst error | 0.9706; 11; 200 ns | 0.9721; 9; 180 ns |
| `sweep --count 300 --seed 8801` | Unsafe; failed; `relock` misses | 0; 5; 12 | 0; the same 5; 13, the new one unavoidable |

mesh, ring, flapping-grandmaster and cold-front moved by no more than between seeds. metro's p99 rose from 788 and 729 ns to 839 and 739, with no change of parent
after the warm-up; not traced beyond that.

## Costs

- The back-off has a price. In `flapping-path` the narrow path works 75% of the time, and following every return would keep the radios on the air for
  about that share, at 40 changes of parent instead of 15.
- Half of a limit is a guess of what a relay's descendants need. A relay at 700 ns with radios 900 ns further down keeps its priority, and they cannot transmit.

## Wrong guess

The first versions of `marginal-parent` and `narrower-path` passed on the old code too: the narrow path locked first, and the old tolerance on the bound then kept the
node there for minutes. The scenarios now start the narrow path late, or make the two paths close.

## Independent test

300 random rings and meshes of 3 to 6 relays below two grandmasters, 400 s each in `simulate`: half without a fault, a quarter with bursts, and a quarter with
flapping links. Budgets were 1.5, 2 and 5 µs, and the links' limits lay on both sides of each threshold. Rings held. Two faults showed:

| Fault | Cause | Fix | Before | After |
|---|---|---|---|---|
| A relay with three parents changed parent for ever, with no failure | A return to a preferred source was checked only against the active one, so a third, narrower one displaced it again. And a parent counted with its own bound, although a standby of its grandmaster narrowed the set | The check covers every source, and each bound includes the sources that would narrow it | 8 to 13 changes in 6 networks (0.7.0: 1 or 2) | 1 or 2 |
| The back-off cost locks | It grew to 64 s, beyond the time for which the narrow path worked. With a cut every 25 s and a budget of 1.6 µs, a re-lock took 31 s (0.7.0: 4.5 s) | The short delay ends at 4 s | `transmit_ratio` 0.53 in `flapping-path`, with 15 changes | 1, with 40 |

A limit of 10 s was tried first: with a cut every 12 s, the re-lock still took 30.05 s. The relay's checkpoint bridges a cut and 4 s, so the radios keep transmitting.
The long delay still backs off, which `flapping-preference` checks. A preferred source whose gain hovered at 20% also kept resetting the short timer, so it now needs only the margin for staying.
That change was not measured by itself.

| Mean of the 300 | 0.7.0 | Before | After |
|---|---|---|---|
| Most parent changes | 8.7 | 2.6 | 2.9 |
| `transmit_ratio` | 0.919 | 0.948 | 0.950 |
| Networks with a violation, all late locks with a budget of 1.5 or 2 µs | 18 | 16 | 13 |

On carrier-chaos with `radio_scale = 0.003`, seeds 11 and 12, `transmit_ratio` went from 0.9682 and 0.9729 to 0.9679 and 0.9774.

Open: a radio whose two parents both hover at the budget changes between them at once, 46 times in one network, because that rule has no delay.
