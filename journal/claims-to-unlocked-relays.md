# A client's claim to a relay that serves no time

Figures are `simulate`, unless they say `run`.

## Problem

Indices 6147 and 7449 of `sweep --lifecycle dated --seed 361001` were the last two false bounds in 10,000. One parent of a client has a false `max_asymmetry_ns`.
The other has restarted, has a true set that contradicts it, and needs 10 s for its frequency check. Until then it serves only its link.
[An earlier entry](last-wrong-times.md#two-more-limits) showed two worlds with the same packets. That was a limit of the protocol, not of the network: the relay had the knowledge.

## Options

| Option | Outcome |
|---|---|
| A set in the link-only reply, marked as evidence only | Not built. A restarted relay must serve no time |
| A first lock waits for every link-only parent | Not built. That parent may never lock, and the client of 6147 has locked before |
| A shorter frequency check | Not built. It moves the race |
| The claim in a Signaling message | Not built. It adds packets at each restart of a relay, and redraws the timing of every simulated schedule |
| **The claim in the padding of a Delay_Req; an answer only to a contradiction** | Chosen. Within the limits no packet is added or changes its size |

The answer is a distance without a sign, rounded up to a power of 2, and can only widen. The client treats it as it would treat that parent's set. So the claim also has the client's checkpoint:
without it, a standby that restarts with a false offset would take settled radios off the air, although they would refuse it once it served.

| Packet seeds of 12 with a violation | Before | Now |
|---|---|---|
| `broken-limits/restarted-parent-contradicts-false-edit` (6147) | 7 | 0 |
| `broken-limits/unlocked-parent-contradicts-first-lock` (7449) | 11 | 0 |

Wrong first version: a revocation discarded the objection, but the answer to a claim from before it arrived afterwards, and cost 15 s of lock. A revocation now discards the open claim too.

## A covering source tipped a tied vote

The claims made `broken-limits/wide-relay-splits-its-branch` worse. A deep relay of the correct branch covered the false time of the other branch, which it had from an objection.
Its third of the branch's vote then supported both times, and so gave the false one a majority in a tie of two branches. The same had happened, more rarely, once that parent served.
A covering source is now cut to the narrowest set of its branch too, if the time that it follows agrees with that set. The radio stays free-running, as in any tie.

| Packet seeds of 24 with a false bound | |
|---|---|
| Before | 2 |
| With claims | 8 |
| And the cut | 0 |

## Cost

A relay with a false limit that never locks takes a client with one other parent off the air, if it has never given that client a set. It would do so by serving, too.
One request a second of a link-only session carries no report.

The first 3,000 schedules that `sweep --lifecycle dated --seed 881004` completed had no unsafe one and none unlocked at the end, and 8 re-locks of over 30 s. Of seven that were repeated without
claims, six failed too. The other, index 1155, is a ring that starts with a false offset, in which the correct relay holds over until the correction. That is a stated limit, and claims change which relay locks first.

In `run`, with five daemons and a true relay that stays over its budget, the client raised its dispute and took no lock from the false relay in 40 s.

# A restored page from before a reset

Index 3988 of `--seed 361002`: a grandmaster's PHC is reset and steered back, and a restored page then continued a healthy holdover. Both stores now count the resets of its locked clock,
and a page with a lower count than the state file has a bound of 256 s, as one without a checkpoint has. The same holds for a page from before `reset-clock` or a corrected second.

| Option | Outcome |
|---|---|
| The page's epoch in the state file | Not built. It starts again at each boot, so each boot would need a write |
| The time of the reset | Not built. A reset often follows a wrong date, which would discard every later page |
| **A count** | Chosen. A state file that is restored after both stores were lost costs one holdover |

If the state file is lost or rolled back too, the files and timestamps are those of a crash before the reset, and the bound is true in both worlds. `test_fault_scenarios.py` runs both.

# Independent test

| Tried | Result |
|---|---|
| 53 random trees, with PHC resets, pauses, partitions and crashes while a relay is unlocked | No violation; `transmit_ratio` is 1, as before |
| 53 with silent steps of that relay too | No violation; 0.9965 against 0.9969 |
| Both scenarios of the claims with `authentication` (`run`) | They pass, and the client raises its alarm |
| Two signed runs in which nodes alternate between 0.7.0 and this release at each restart, also after a reset of a grandmaster's PHC (`run`) | They pass. No log reports a refused file |

A client that sends many false claims can search for an unlocked relay's time by bisection. No synctree client does, and an objection only widens a bound.
