# Sources that are alive but wrong

## Problem

A phase step, frequency step or ramp can hit a grandmaster, a relay or the node itself, also when
there is no second source. A link shows only that one of its two oscillators moved.

## The observation that shaped the design

With raw-oscillator composition, a relay's fault cancels out: once its links above and below are
reacquired, the composed time is right again, however wrong its oscillator is. Only a grandmaster's
fault gives a lastingly wrong offer, and it breaks only the links of its direct children. So long
distrust is needed only there (`FaultHistory`). Everyone else needs a short wait and a rule for
replacing the held clock (`TimeArbiter`).

## Options

| Option | Verdict |
|---|---|
| Refuse a source while it is outside the held interval | Rejected by calculation. An OCXO's interval reaches 1.3 µs in 150 s, then accepts a 1 µs step. The refusal is latched until the source moves again, or for 1 hour |
| Let children vote on their parent's oscillator | Rejected: a node would take time from unconfigured peers. Instead a relay in dispute sends both hypotheses, and a child whose own link broke at that moment follows the grandmaster's |
| Always intersect the offer with the held interval | Rejected: it undoes every widening that an upstream node makes on suspicion. It is done only after a change of parent |
| Treat any link fault with a grandmaster as its guilt | Rejected: one false alarm would hold the whole tree over for an hour |
| Follow a grandmaster in holdover | Rejected: it is slewed back by unknown amounts, and the first relays' own holdover is as good |

## Failures found, in order

All `simulate`. The sweep uses seed 1. The grid is 160 scenarios: a 3-relay chain and a two-wide
ladder; the fault at each level; steps of 0.7 µs to 37 s, frequency steps of 20 ppb to 150 ppm,
ramps of 0.3 to 50 ppb/s, each undone after 160 s. The first sweep failed 14 of 600 schedules.

| Symptom | Cause | Fix |
|---|---|---|
| Error 555 µs, bound 4 µs, when the only parent died during a dispute | The bound covered the offer only while the source was there | The last disputed offer stays covered until a source confirms a time |
| Error 30 µs, bound 29 µs, after a ramp's end | A 50 µs wide offer "agreed" with the held clock and outranked a precise one that opposed it | After a fault a wide offer confirms nothing; without a usable source, every opposing one is covered |
| Radios locked 8 µs off, 5 s after their relay stepped | The estimator widened its interval over both explanations, the held clock took that interval, and the wrong side then agreed with it | Widened offers are published but do not set the held clock |
| Error grew 22 ns/s to 544 ns after a change of parent | The carried interval was intersected again at each step, so it stayed narrower than the offer for ever and kept a stale estimate | The carried map is the fixed one from before the change; estimates are blended by width |
| Error 509 µs in holdover on a saturated link; a 2.7 µs excursion in carrier-chaos | The estimate of a widened offer steered the clock | The held estimate steers while an offer is widened |
| 32 s of holdover beside a good grandmaster | One faulty relay spoke for the second grandmaster, though that grandmaster was measured directly | Each grandmaster counts once, by its narrowest offer |
| Radios locked 5.1 µs off under a relay ramping at 50 ppb/s | The relay was trusted again 3 s after each fault | 12 s of probation after a repeated fault |

Sweeps with seeds 3 to 12 then found these. After the last fix, seed 13 passed 2,500 of 2,500.

| Symptom | Cause | Fix |
|---|---|---|
| A relay restarted during a dispute locked 315 µs off | The page held only the interval that covers both sides | The page also holds the held side and the refused offer (56 bytes) |
| Bound 104 µs, error 244 µs during a ramp | Two 0.75 Hz standbys with wide, lagging offers overruled a precise parent | Only an offer within the budget replaces the held clock |
| Disputed for good after a local ramp ended, with one grandmaster left | The held clock had been replaced during the ramp | For 5 minutes the replaced clock is a second witness. Trusting any lone grandmaster after a local fault was rejected: a later grandmaster fault would be adopted |
| Locked for 0.2 s to a faulty grandmaster that had restarted | A new epoch cleared the refusal, and the first offer was wide | A restart begins a new probation |
| Bound 6 µs, error 1.6 ms; nodes locked 14 s below a suspected grandmaster | After a change of parent, the carried interval narrowed away an unresolved dispute or a parent's widening | The carried interval includes the dispute, and is used only past an unlearned link |
| Radios locked 6.5 µs off; the previous fix exposed it | They overruled a ramping parent's dispute between two of its faults | The parent must not have retracted for 10 s |
| A restarted child stayed in its parent's dispute | It had lost the memory of its own link fault | The parent sends its held side by itself, and a child whose held clock excludes that side overrules it |

## Small faults, and the end of a fault

The sweep draws no ramp below 20 ppb/s, no step below 10 µs or 300 ppb, and no silent fault before
150 s. An independent set of scenario families did, and found wrong answers at ordinary sizes. All
figures are `simulate`. Of 1,240 runs of those families for each of three seed ranges, the count of
failures is the measure below, unless a row gives its own.

The common cause: the code knew when a link broke, but not what a second break meant. It treated
each one as the possible end of the fault, and checked the offer against the oldest checkpoint only.

| Symptom | Cause | Fix | Gain by itself |
|---|---|---|---|
| The tree locked 7 µs off to its only grandmaster, ramping at 2 to 5 ppb/s | A second fault ended the refusal, and the oldest checkpoint was from the first lock, 250 ppb wide | An incident tracks the link's displacement. Only a fault that halves it is the end | `accuracy` in 12 of 120 lone-grandmaster ramps, then 0 |
| Re-lock 12 to 19 s after an undo | The undo counted as a repeated fault | A reverting fault has 3 s of probation | 3 to 7 s plus the slew |
| Holdover for an hour after a ramp of 0.2 to 2 ppb/s | The node followed the ramp, saw only its end, and refused that | The end of a ramp moves rate and phase back to an older checkpoint; a new step moves only one of them | 16 saved failures to 0. No false acceptance in 1,200 runs of lasting 1 to 3 µs and 300 to 500 ppb steps, with 9 direct children each |
| Bounds of 25 to 50 µs on any suspicion in the first 2 minutes | The fallback checkpoint was the first lock | The checkpoint period grows with the history's age | Not measured alone |
| Locked for 10 to 19 s below a grandmaster that stepped by 1 to 2 µs or 300 ppb | A burst or jitter delayed the proof, though the link was suspected within 4 s | A suspected grandmaster is disputed for up to 20 s | 39 saved failures to 14 with a 2 s delay. No false dispute in 192 h of chain-9, with 2 s or the chosen 0.5 s |
| A 300 ns step was adopted after the probation | Both intervals include the same constant errors | Two maps of one link differ if each excludes the other's estimate | Refused on fibre, still adopted on wider links |
| Radios left a disputing relay for a wide link to the same grandmaster | Each source was judged alone | A dispute is shared among the sources of one grandmaster | `sweep-22-1328` |
| Radios returned to a preferred grandmaster just after its step, on a link too poor to show it | The offer was wide, so it overlapped everything | A narrower source that sides with the held clock demotes it | `sweep-102-2337` on 200 seeds: 155 failures to 3 |
| A subtree stayed locked below a relay whose parent was 95 µs wide | The relay carried its interval past the parent's widening | One rule, `permits_carrying`, for the condition and the time | `sweep-5-1735` |
| Locked 86 µs off | An 86 µs wide offer counted as the second witness | A witness must be precise, or contradict the held clock | `sweep-121-1186` |
| No first lock with a wrong preferred grandmaster and two right ones | The majority counted only for the active source | An outvoted source is disputed | 5 of 77 wrong boots to 0 |
| Holdover for good beside a standby in a standing queue | Its wide offer rested on a wrong floor | A wide offer objects only beyond its round trip | 6 saved failures to 0 |
| Errors of 1.0 and 4.2 µs after a relay's undo | The shorter probation accepted the relay's offer before its own upstream link had broken | For 12 s the estimate must lie in the last accepted interval | 56 and 77 ns |
| A shared dispute ended before a poor link had seen the fault's end | It lasted 10 s | 20 s, and 2 s while unconfirmed | `sweep-22-1328` on 100 seeds: 10 failures to 1 |
| A ramping standby put two healthy parents in dispute | The shared dispute took its wild offers for the grandmaster's | Only a narrower offer over an unbroken link implicates another | `sweep-143-4122` on 48 seeds: 26 failures to 0 |
| Locked 51 µs off after the radio's own step | A young link took the step for a route change, and the held interval was carried to it | After two links break, every wide offer is disputed | `sweep-171-570` on 48 seeds: 37 failures; 11 if only the carrying stops; 0 |
| A power-cycled relay locked to a grandmaster 3 µs off | The covering bound was within the budget | The first lock waits 15 s for a relay that sides with one | 2 saved failures to 0 |
| Re-lock took 20 s for each level after a second grandmaster returned | The longer shared dispute outlived the source's change of grandmaster | It ends with that change | `sweep-199-1883` on 64 seeds: 27 failures to 0 |
| Holdover for good after an undo, one minute after a restart | A stale flag replaced the live incident with a restored one | The flag needs a refused grandmaster, and ends with the dispute | `sweep-192-12704` on 64 seeds: 14 failures to 0 |
| Locked for 3 s on a new, wide link to a grandmaster that ran 413 ppb off | The re-lock check allows 1,000 ppb | A grandmaster's estimated rate must be within 50 ppb of the held interval | `sweep-257-7645` on 48 seeds: 12 failures to 0 |
| A stepped standby grandmaster kept a radio in conflict | Its slow link reacquired without counting a fault, which closed the suspicion | A suspicion stays open while the offer is disputed | `sweep-209-1325` on 48 seeds: 32 failures to 0 |
| A shared dispute lapsed once a lagging link no longer overlapped the relay's offer | The overlap test | Removed; the narrower, unbroken link decides | `sweep-266-4317` on 32 seeds: 32 failures to 0 |
| Locked 5 to 9 µs off below a ramping grandmaster, on a poor link | The link reacquired with a wide rate and counted no fault | A suspected grandmaster whose estimate has moved stays disputed, and a widened rate does not set the held clock | `sweep-265-360` on 32 seeds: 20 failures to 5. The rest need the link to count the fault |
| Slow standbys that had missed the radio's undo overruled the reacquired links | They were two grandmasters | A link that broke later has the newer evidence | `sweep-202-10474` passes, but 4 of its 32 other seeds fail (2 before): the radio moves to a 0.6 Hz standby that has not seen the jump |
| 2 s of holdover, 32 s after a radio's excess drift had ended | One grandmaster was suspected while the other was in probation | Another grandmaster's agreement in phase and rate ends a probation | `test_oscillator_limits.py` |
| A restarted node locked 8 to 12 µs off to a grandmaster that it had refused | The page held a refusal only of the active source, and a parent in holdover cleared it | Any refusal is stored, and only a usable, precise source clears it | `sweep-1672-8526`, `sweep-296-5676` |

Running one failed schedule on 50 to 200 seeds was the most useful measurement. A schedule that
fails once in 30,000 often fails on most of its own seeds, so a fix shows as a rate, and a pass by
luck after an unrelated change does not.

Wrong guesses:

- Guaranteed rate intervals cannot show the end of a slow ramp. The jump is 8 to 13 ppb, and the
  interval is still 33 ppb wide after 14 s, while the estimate is within 1 ppb. The test uses the
  converged estimate.
- The rate estimate lags a ramp badly: 922 ppb against a true 900. The displacement is therefore
  compared with its sign, not as a magnitude.
- Keeping one incident for 30 s after its revert took a new 20 µs step for another revert.
- Letting the refusal follow the offer only after convergence broke a restored dispute. The first
  offers after a revert leave no lasting refusal instead.
- Leaving any suspected link at once: 73 failures against 71. Not kept.
- A grandmaster's page first grew at the whole declared frequency offset, to cover a loss of
  reference while its daemon is dead. With the default 100 ppm it left `locked` between two updates.
  An allowance of 200 ppb missed declared steps of 1 ppm; it is now up to 2 ppm at the default budget.
- Ending the distrust of a lone grandmaster after 20 s if the gap is small was rejected: it trades
  time for a wrong answer.

## Evidence that a restart or a change of parent lost

At one failure in 12,000 schedules, the sweep found too few to work on. A local variant of the
generator drew silent faults four times as often, half of them within three times the least size,
and 5 to 12 events. It failed about 1 in 4,000. All figures are `simulate`, on 48 seeds of the schedule.

| Symptom | Cause | Fix | Failures |
|---|---|---|---|
| Locked to a stepped grandmaster after its pause (`sweep-293-3045`) | The relay had restarted while locked elsewhere, and the page held a refusal only during a dispute | The page always holds it (`StoredRefusal`), also when it rests on a relay's offers | 39 to 0 |
| Locked 22 µs off after a restart (`sweep-2007-915`) | The same | The same | 10 to 4 |
| The rest of those | Any move of a refused offer ended the refusal, and a ramp moves it | Only a move back ends it | 4 to 0 |
| Locked 9 µs off after the faulty grandmaster restarted (`faulty-grandmaster-restart`) | The new epoch discarded the phase of a slow link that only suspected the fault | A restart of a disputed grandmaster counts as a fault | 33 to 12 |
| The rest of those | A relay in holdover covers both sides of its dispute, and that offer replaced the held clock | A stale offer with twice the rate width does not. Measured together with dropping the need for a suspicion from the previous row | 12 to 0 |
| Locked 17 µs off on a 0.6 Hz standby (`sweep-202-10474`) | It had missed a jump that three other links showed | It is disputed | 3 to 0 |
| Locked 4 s too long to a grandmaster on a poor link (`sweep-102-2337`) | The held clock judged between two sources, after the faulty one had moved it | The fallback checkpoint judges | 9 to 3 |
| Error 152 ns, bound 53 ns (`carried-interval-after-slow-ramp`). The previous fix exposed it | The node now left before any retraction, and carried a moved interval to the healthy parent | The retraction two rows below. Never cutting a narrow offer also worked, but lowered `usable_ratio` of carrier-chaos from 0.955 to 0.926 | 4 family runs to 0 |
| Error 1,125 ns, bound 9 ns (`falling-floor-under-carried-interval`) | The edge of a wide offer crossed the carried interval | A wider offer that excludes the carried estimate does not cut it. Limiting this to offers over the budget was not enough | 1 of 64 to 0 |
| Error 926 ns, bound 691 ns, for 30 s on a healthy parent | The node left a ramping grandmaster just before that link's suspicion, and carried its unretracted map | The parent that last set the held clock still retracts it | One schedule, which later estimator changes no longer reproduce |
| Locked 11 µs off after the radio's own slow ramp (`own-ramp-missed-by-one-link`) | Only its link to the grandmaster broke; the link to a relay took the undo for a route change | A grandmaster that jumps away from a relay's offer of its time disputes that offer | 13 to 2 |
| Error 208 ns, bound 116 ns after a ramp of 1 ppb/s (`carried-interval-refuted-by-standby`) | The fallback checkpoint made the node leave a ramp that never caused a retraction | A long-measured link that excludes the carried estimate ends the carrying | 1 of 800 ramp runs to 0 |
| Locked for 0.4 s to a faulty grandmaster after a partition (`suspicion-across-partition`) | Without samples the link dropped its suspicion | The source is checked for 2 s again | One schedule |
| Grandchildren locked for 0.5 s to a grandmaster that had stepped while down (`grandmaster-step-during-crash`) | The relay passed on the lease while it was still checking | It passes on no new lease until then | 4 of 300 restart cases to 0 |
| A healthy grandmaster stayed refused after its undo (`sweep-6003-9730`) | A refusal after the undo outlasted the other grandmaster's confirmation | That confirmation ends the refusal of an undone fault | 4 of 32 to 0 |
| Error 137 µs, bound 72 µs in holdover (`sweep-6007-4039`) | A wide link took the radio's own jump for a route change, and then counted as a conflicting grandmaster | A wide link that missed a jump is ruled out | The saved seed; no other failed |
| Holdover for good after the radio's own undo (`sweep-2001-5806`) | A lagging standby cleared the suspicion of the oscillator | The opposing link's own fault is evidence enough | The saved seed; no other failed |
| A healthy grandmaster refused after its pause (`sweep-2005-9200`) | An undone incident stayed open for 30 s | It ends after 12 s | 2 of 32 to 0 |
| A restarted radio's rate was 240 ppb off (`sweep-1402-11376`) | Its parent had left `max_offset_ppb` for good, and the new link was clipped to that limit | A new link widens a limit that the measured rate has left | The saved seed; no other failed |

Wrong guesses:

- Two rules for ending a refusal changed nothing, because a restored refusal kept its offset in the
  interval and not in the estimate. A trace of the values found it; reading the rules again had not.
- A monitor that compared a grandmaster link's estimate with its trend of the last 12 s was meant to
  catch steps of 20 ppb. The filter follows such a step by only 8 ppb in 10 s, so the monitor fired
  no sooner than the polygon, and it raised false alarms on direct links. Not kept. Of 100 runs with
  bursts on the grandmaster's children:

  | Grandmaster step | Failures | With the monitor |
  |---|---|---|
  | 20 ppb | 86 | 81 |
  | 30 ppb | 16 | 16 |
  | 50 ppb | 3 | 3 |
  | 300 ns | 6 | 6 |
  | 100 or 200 ppb; 500, 1,000 or 2,000 ns | 0 each | |

A grandmaster that lost its reference and drifted beyond its declared `max_offset_ppb` exceeded its
own bound in 8 of 40 runs. That limit is often the disciplined figure, so the page now grows by at
least 2 ppm. No node follows a grandmaster in holdover, so only a reader on that machine pays.

## Witnesses that were not independent

From 340,000 schedules of 0.3.0, 48,000 of the local variant, and the restart grid of
[independent-check.md](independent-check.md). [frequency-ramps.md](frequency-ramps.md) has the largest class.

| Regression file | Cause | Fix | Failing seeds |
|---|---|---|---|
| `disputes-beside-ramping-relay` | Each retraction of a ramping relay disputed the healthy parent for 2 s | An unconfirmed dispute is shared for 14 s from the first retraction | 4 of 24 to 0; the drift monitor alone does the same |
| `failover-to-disputed-grandmaster` | The relay's offer was wider than the direct link, not yet inconsistent, and then denied | A rate estimate outside the held interval is enough for those 14 s, also after the relay is lost | 10 of 24 to 0 |
| `grandmaster-step-during-relay-outage` | No link broke, so nothing was latched | A new link's contradiction of 10 s is a refusal | 2 of 24 remained |
| The rest of those | A lock of 0.5 s on a first offer 2 µs away | Such an offer is checked for 5 s, not 2 s | 2 to 0 |
| `parent-step-near-restart` | Both held intervals had grown to overlap | The estimates decide, and the decision is kept until the next retraction | 8 of the 300 restart cases to 3, all of 2 µs |
| `partition-beside-lagging-standby` | As the sources fell silent one by one, a lagging link became its grandmaster's only witness | A disputed offer that an undisputed one of the same grandmaster contradicts is no witness | 15 of 24 to 0 |
| `restart-beside-refused-grandmaster` | The healthy grandmaster's restart counted as the later fault | A refused source causes no conflict | The saved seed |
| `disputed-time-under-old-identity` | A relay sent the faulty grandmaster's time under the healthy one's identity | A move to a disputed source drops the old lease | The saved seed |
| `suspected-links-outvote` | Three standbys in diagnosis outvoted the one link that had seen the jump | A suspected link does not start a majority | The saved seed |
| `failover-to-refuted-grandmaster` | The witnesses that refuted a wide link were lost | It stays unusable for 12 s while its estimate is 1 µs from the held interval | 8 of 12 to 0 |
| `poor-link-to-disputed-grandmaster` | A crystal's held interval overlapped the relays' offers, so their dispute was not shared | The estimates decide here too. Latching the first contradiction changed nothing | 12 of 12 to 1 of 16 |
| `undo-on-slow-standby` | The offer came back while 50 µs wide, so no jump was seen | A held clock that excludes the refused offset ends the refusal. Another grandmaster's confirmation alone left 9 | 12 of 12 to 0 |
| `restart-beside-broken-link` | A new epoch counted as a second broken link | It does not | 11 of 12 to 0 |
| `step-like-ramp-end` | A standby's noisy rate and an old checkpoint matched a ramp's end | A grandmaster that a relay contradicts does not replace the held clock. Ignoring unconverged checkpoints did not help | The saved seed |
| `grandmaster-undo-in-burst` | A wide offer after the undo was refused, and the retracted held clock was too wide to end that | The map from before the retraction decides | The saved seed |
| `conflict-with-disputed-grandmaster` | A wide standby followed the step, and counted as a conflict | A grandmaster that a relay contradicts causes none | 2 of 8 to 0 |
| `wide-standby-never-agreed` | A standby 200 µs wide counted as having agreed | Only a precise source is established | 2 of 12 to 0 |
| `grandmasters-drift-apart` (known failure) | The first relay to see the conflict widened its offer, which hid the conflict from the other. That one locked 8 µs off | After 45 s the offer counts without its wider end. Covering whole offers made two relays widen each other without end | `accuracy` 7 of 16 to 0 of 6, but `relock` now fails on the healthy side in 14 of 16 |

A wrong guess: the first fix for `parent-step-near-restart` took the midpoint of the parent's held
interval for its estimate. Each hop adds a one-sided offer to that interval, so on chain-9 relays
overruled their parents and locked up to 7.5 µs off, in 1 to 2% of grandmaster steps. No sweep showed
it; a grid of faults on chain-9 did. The whole interval must exclude the node's estimate.

## What cannot be decided

- A relay that boots while two grandmasters disagree has no evidence for either. It does not lock.
- A 20 ppb step of a grandmaster needs 11 to 22 s to leave the declared limits of a fibre link. For
  that time its descendants are locked to it.
- The end of an undetected ramp looks like a new step if the rate moved by less than the link can
  measure: about 8 ppb on fibre between OCXOs, and 30 ppb for a TCXO on an access link. With one
  grandmaster the node then holds over until the distrust expires.
- A relay whose only parent is a grandmaster cannot tell its own step from the grandmaster's.
