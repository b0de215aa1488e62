# A client's objection to its parent

All figures are `simulate`.

## Problem

Schedule 1612 of `sweep --seed 750002` had a false bound on 21 of 100 packet seeds, against 10 on 0.7.0. A relay's `delay_asymmetry_ns` is
1,180 ns false on all of its links for 15.1 s. Its set excludes true time within 2 s in both versions. The published bound is the distance from the
clock to the far end of that set, so it stays true until the clock has slewed about two thirds of the way. The new version's standbys are measured sooner, so its set is
about 50 ns narrower, and it gets there a second earlier. The regression was thus a tighter bound, in a race with the correction.

The real fault is older: the contradiction shows only at the relay's clients, which refuse it or raise an alarm and never tell it.
`sweep --count 20000 --seed 880123` had four unsafe schedules:

| Index | Trace | Seeds of 12: 0.7.0; before; now |
|---|---|---|
| 8928 | The same: a relay follows a false edit of 31 µs for 240 s, while a client refuses it | 7; 12; 1 |
| 8274 | Two relays list each other and a grandmaster. The one with the false limit locks first, so the other stays free-running, and never serves the set that would contradict it | 0; 12; 0 |
| 6262 | The same, until the other relay locks at 11.2 s, which is 0.7 s after the checker's limit | 0; 8; 1 |
| 10308 | A radio's own link is 326 ns false. Its two sets overlap, and its bound is a few ns false. Only a program over all packets of the cycle finds the contradiction | 9; 12; 10. It has no client, so it stays open |

0.7.0 is as wrong in 8274 and 6262. It passes because it has no link-only sessions, so no packets close the cycle and the checker excuses it.

## Options

| Option | Outcome |
|---|---|
| Slew more slowly after an edit, or cover the earlier time for a horizon | Not built. It moves the race, and a longer edit loses it again |
| Widen at any client's objection | Not built. One radio with a false limit would take its relay's whole subtree off the air, and so could anyone who can get a grant |
| Widen by the edit's declared shift | Not built. The shift is unknown after a lost disk, and a wider limit has a shift although it moves nothing |
| **Widen at an objection that other evidence supports** | Chosen |

The evidence is the relay's own time before an edit, or that the client is a configured parent, which could have raised the same dispute by serving.
The objection travels in the grant request, so it costs no packet, and the fast path does not see it. A relay that covers it also serves the time that it follows,
so the objection goes on. It ends with the client's grant, a horizon after the last contradiction, or at a revocation.

Schedule 1612 now fails on 3 of 100 seeds, which were not traced. In `known-failures/relays-outvote-own-grandmaster`, only the edited relay still locks to the false time; the two below it no longer do.

## Cost

- If two relays have the same false limit and one is corrected, their common clients object, and that one holds over until the other is corrected too, for at most an hour.
- A relay with one source holds over while a parent that never served disputes its time, even if that parent is the wrong one. It did so already if that parent locked.
- A client of 0.7.0 does not object. A restart after the edit loses the earlier time. An objection reaches one hop.

## Independent test

27 schedules with two relays or a ring. The figures are the seconds, of the last 200, in which a relay's single-homed radio was off the air or had a false bound.

| Schedule | First version | Now |
|---|---|---|
| A true correction of 2 µs, and one radio whose own link is 20 µs false | 200 off, and so for an hour | 1 |
| That radio's limit becomes false 60 s after the correction | 141 off | 1 |
| Two relays are corrected 1 s apart | 17 off | 2 |
| A false edit, and a harmless one 50 s later | 151 false | 2 |
| Two false edits 30 s apart | 171 false, and off the air too | 2 false |
| A false edit, and a restart 50 s later | 148 false | The same |

- The relay had taken any objection as support for its earlier time. The objection is now a signed interval, and counts only for an earlier time that it contains.
  A wrong client still counts if its error equals the step, within a quarter and the sets' widths: it then has the packets of a false edit. So does a forged one, without authentication.
- The relay keeps the times before its last nine edits, not only the last.
- A client drops all of its objections at any revocation, not only the one to the revoked parent.
- One relay with a false limit on its link to a ring neighbour still takes both neighbours off the air at a cold start. They cannot tell it from a false limit on their uplinks.

## A deadlock of three grandmasters

With one wrong grandmaster of three, a starting relay heard the wrong one and a correct, locked relay, and objected. The correct relay covered both times, so its vote supported both.
A third relay, which heard the wrong and the third grandmaster, then had two majorities and never locked. Its lock would have ended the objection.

| Change, each on top of the previous | Seeds of 16 with an outage | Its length |
|---|---|---|
| None | 10 | The whole run |
| A tie goes to the time that most grandmasters' sources follow | 10 | 16 s, the wait for a majority within the budget |
| That followed time also counts as a vote within the budget | 10 | Until the third relay has locked: under 7 s |

Not built:

- **No objection between different grandmasters.** With two grandmasters, the relay below the wrong one would stay locked while a neighbor knows of the contradiction.
  Until a third votes, the two cases have the same packets, so the remaining outage stays.
- **Voting with the followed time throughout.** One relay with a false edit, which covers its earlier time, would then deny a starting client its majority.

## Disputes in series

In `known-failures/disputes-in-series`, the second dispute is not a reaction to the relay's adoption, as first thought. The child's own link to the stepped relay empties only 30 s after the step
of 39 ppb, when a burst ends, and that starts a horizon. Restarting each client's link when its parent's dispute ends would remove it, and cost all of them their rate after every dispute. Not built.
