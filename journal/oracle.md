# The oracle, and tests at the limits

## Problem

A comparison with true time tests one history, and errors never came near the bound: no test noticed
a relay that served 20 ns too little. The liveness promises also need to know when no sound node
could have locked.

## Solver

Clp, because GLPK's licence would extend to `synctree-lab`. Its dual simplex called feasible programs
with free columns infeasible, so the primal simplex confirms each such result.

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

## Mutation

One build for each mutant would recompile the node 58 times. Instead a script writes all mutants into
one copy of the sources, and an environment variable selects one. The same copy supplies the garbage
estimator and the random selector, so the product has no test switch. Each of those kept `bound` on
500 schedules (`simulate`).

The first run left both halves of a refuted floor's cover alive, because in the one test either half
was enough.
