# The oracle, and tests at the limits

## Problem

A comparison with true time tests one history, and errors never came near the bound: no test noticed
a relay that served 20 ns too little. The liveness promises also need to know when no sound node
could have locked.

## Solver

Clp, because GLPK's licence would extend to `synctree-lab`. Its dual simplex called feasible programs
with free columns infeasible, and was slower, so only the primal simplex runs.

## One link

The program has a knot at each packet and a linear slow rate between knots. The first version called
19 of 10,000 links infeasible.

| Change | Infeasible links |
|---|---|
| Scale the summed oscillator limits by the clocks' rates | 6 |
| Add knots where the drift changes | 5 |
| Scale a residence time by the remote clock's rate | 0 |

The node's interval contained the oracle's on all 10,000. The widest ratios that were inspected had a
slow rate at `max_offset_ppb`, which the node uses only as its prior.

## Liveness

| Option | Outcome |
|---|---|
| A program for each link and second, then composition | Not built: thousands of solves for a schedule that simulates in 0.2 s |
| Modelled packets at the full rate | Not built: the lucky packets would differ from the node's |
| Recorded packets only | Would excuse a node that stops polling |
| One program over a node and its ancestors, on recorded packets, with modelled ones on idle links | Chosen: 16% of the CPU time of 60 schedules (`simulate`) |

One instant over the budget in each timeout clears a miss, and two shortest-path limits often decide
an instant without the solver. Knots double their spacing backward from the query and from each rise
of a delay. Between such distant knots a linear slow rate could exclude the truth, so that program
uses outer limits instead.

Wrong guesses, each of which made unavoidable misses violations:

- That the checker's extra timeout for a survey would let the oracle know each floor from the start.
- That the node could use links on which it is only the server.
- That half the width is the relevant bound. A node does not steer away from its estimate to get a
  lock, so the bound is measured from true time. The difference decided 2 of 400 schedules
  (`simulate`), and is reported as `avoidable_by_centering`.

## Solver failures and cost

All figures below are `simulate`. Independent seed 3400456 no longer reproduces its failure, because the node's
packets have changed. A broken-limits sweep hit status 4 in 1 of 16,000 schedules, and ended. Phases are now
relative to their own segment, an abandoned solve restarts with scaling, and a failure leaves the miss a violation.
The same 16,000 schedules and 24,000 within limits then had no status 4.

A marginal miss needs a program for each second of its timeout. chain-9 with kernel timestamps is the worst known case:

| Option | CPU time |
|---|---|
| Before | Over 150 s |
| Histories of 16 and 64 s first | No gain: their bounds were over the budget |
| One basis for 30 seconds, small programs for single links, and a history of 200 s | 180 s |
| Those small programs rank the seconds, and each timeout has a limit on work | Chosen, but still 160 s, so this case is open. A sweep schedule of 8 relays fell from 22 to 3 s with them |

The shared basis was also wrong. It measured every second from the true phase of the last one, and excused two thirds
of the avoidable re-locks. Its test had oscillators without an offset. Only the rate of a sweep showed it.

Two other errors were lenient too: a GNSS receiver's error was taken from the oscillator's phase, and a calibrated link
counted as undeclared.

### A node that is over its budget for hours

Schedule 1629 of seed 90501, as 0.7.0 draws it, took over 430 s of CPU time. The guess was the small programs for single links, which have no limit on work.
In fact one radio is at 13 µs for 5,600 s, and each timeout of 30 or 90 s needs a program over all history, at 1 s each.

| Option | Result (`simulate`) |
|---|---|
| Dual simplex; perturbation | No gain: 29 and 28 programs in the time of 29 |
| Keep each second's result for the node's other misses and the other target | Chosen: 204 s, of which 22 s simulate |
| One program up to the end of the wait, with a knot in each timeout | Not built. A solution that is over the budget at those knots would prove them all at once |

## Audit of avoidable misses

Model-labelled, by rules over the node's log: one miss from each of 374 schedules of seeds 51 and 53.

| Symptom | Proven | Surveyed |
|---|---|---|
| The oracle's bound is over 75% of the budget | 73 | 9 |
| A stale chain at 1 or 2 Hz | 25 | 12 |
| A stale chain at higher rates, in the samples below a parent at the edge of its budget | 25 | 6 |
| Over the budget with several parents or after a crash; often a narrow source is not intersected | 51 | 23 |
| Over the budget with one parent, or at 1 or 2 Hz | 21 | 17 |
| No first lock | 27 | 49 |
| A link that needs calibration | 22 | 5 |
| Other | 7 | 2 |

170 of the proven schedules still failed on a later node. For 41 of them, the exact program below found a history that is over the
budget near the miss: the liveness oracle dates packets too late, and draws packets for idle links. They stay violations.

A survey margin for the oracle was proposed and rejected: the judge would then depend on one survey's statistics.

## Detectability

| Option | Outcome |
|---|---|
| A knot each second, one program, bisection over all packets | 1 to 20 s for a schedule |
| The same, grown by 10 s at a time | Over 10 minutes for 10 clocks and 1,100 s |
| Knots every 16, 4 and 1 s; outer limits prove infeasibility, and inner ones feasibility | Chosen: 11 s for that schedule, and under 0.2 s for most |

Only violated packets become rows. A version that forgot the other packets of earlier batches was up to 110 s late; inner
and outer results disagreed, which showed it.

`sweep --broken-limits --seed 660002 --count 16000`, on the node of 863331a. The shared basis may have hidden a missing lock:

| Schedules that violate | Detectable | Undetectable | Undecided |
|---|---|---|---|
| `recovery` | 12 | 1 | 0 |
| `accuracy` | 187 | 324 | 0 |
| `bound` | 686 | 994 | 1 |

## Mutation

One build for each mutant would recompile the node 58 times. Instead a script writes all mutants into
one copy of the sources, and an environment variable selects one. The same copy supplies the garbage
estimator and the random selector, so the product has no test switch. Each of those kept `bound` on
500 schedules (`simulate`).

The first run left both halves of a refuted floor's cover alive, because in the one test either half
was enough.

## A ring of 64

One simulation of a ring of 64 relays with 14 late re-locks takes 108 s of one core (`simulate`, a busy machine), a little over half of it in Clp. The guess was that the oracles of neighbouring
nodes repeat the programs of single links. A cache of those gained nothing (118 s), and was dropped: the time is in the programs of the whole ring, which differ by node.
So the nodes' misses are now judged in parallel, within `--threads`, and the report is the same. That saves no CPU time, and so nothing in a sweep.
Another pivoting rule would change the work at which a search gives up, and with it the verdicts.
