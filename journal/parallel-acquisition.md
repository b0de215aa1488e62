# Acquiring all links at once

## Problem

After a power cut, carrier took 48 to 57 s to lock, carrier-surveyed 598 s and chain-9 1,201 s. A relay denied every request
until it had locked, so each hop began its frequency check or survey when the hop above had finished. No CPU was busy.

## Where the time goes

Cold start of carrier, `simulate`, seed 3701. The limit is 0.5 s for the packets to prove 5 µs, and 5.5 s with this protocol:
the loop rule's quiet period of 2 s, and 0.4 s a hop for a lease that proves the chain. The waits are shares of the node-seconds before the first
lock, from `simulate --log` and `bench/sweep/time_to_lock.py`.

| | First lock: half; 90%; last | Ancestors | Majority or lease | Frequency check | First answer |
|---|---|---|---|---|---|
| 0.7.0, 400 relays | 20; 30; 38 s | 73% | 12% | 12% | 3% |
| 0.7.0, 768 radios | 29; 40; 48.5 s | 62% | 25% | 12% | 2% |
| Now, 400 relays | 5.8; 7.8; 8.8 s | 77% | 9% | 9% | 4% |
| Now, 30,000 radios (a tenth logged) | 6.3; 8.0; 8.8 s | 83% | 7% | 6% | 4% |

The last nodes are the deepest. A level takes 0.8 s, although its link is measured already. Of that, 0.4 s is the lease; the rest is not traced.

A power cycle is slower than a cold start, because bursts are on when it begins. A node with one narrow parent, one in a burst
and one unlocked sibling has no majority, and waits for the burst's end with its subtree: 15% of the relays' wait and 27% of the radios'.

## What each change gains

`simulate`, the last radio's stable lock, seeds 3701 to 3705, carrier with 768 radios.

| Change | carrier, cold | carrier, power cycle | chain-9 |
|---|---|---|---|
| 0.7.0 | 48.4 to 50.2 s | | 1,201 s |
| The full rate to every candidate while unlocked | 39.8 to 43.1 | | |
| And link-only sessions | 8.6 to 9.4 | | 194 to 235 |
| And surveys at 128 Hz on relays | No surveys | 10.0 to 13.0 | 150 to 171 |
| Rejected: 128 Hz from each relay before its first lock | | 9.8 to 12.3 | |
| Rejected: that, and from radios to a parent over the budget | | 9.8 to 13.0 | |
| Rejected: 128 Hz from relays only to such a parent | | 10.0 to 13.2 | |

More packets do not end the wait for a burst. With 441 radios, one power cycle took 13.7 s. All radios transmit after 27 to 29 s.
carrier-surveyed with 441 radios locks in 82 to 89 s, of which 60 s are the survey's window.
Live (`run`), an 8-deep ladder locks in 7.6 s with authentication, and in 14.7 s with `steer_phc` on the igb profile.

## Decisions

- **A session keeps its last reply with time apart from its last reply.** One record with a flag was shorter, but a restarting parent
  would then have lost its vote on the UTC offset, or voted with default values.
- **The acquisition rate is the configured one, up to the base rate.** An operator who chose 1 Hz has not planned capacity for 16.
- **128 Hz never shortens a survey.** The first version used it for every relay link. The survey after a refuted floor then took 15 s
  instead of 25 s, fitted into a standing queue, and gave a false bound in `RefutedFloorTest.CoverOutlivesARestart`.
- **`early_service` uses an allow list.** It permits a message only to a peer whose last session request on the wire asked for it, with a zero
  standard timestamp, zero padding, and known items of their exact sizes. It does not check that a raw timestamp is raw, or the times of edits in the premises.
  A link-only reply is no exchange for `traceability`.

## Safety

On 1,200 schedules of seed 370037, with these changes off and on, the same two are unsafe, both at a grandmaster. There are 65 `relock`
misses in both. The avoidable ones rise from 34 to 38; the oracle also gets the new packets.

Schedule 1612 of seed 750002 has a false bound with 4 of 16 seeds, and with none on 0.7.0. A relay's `delay_asymmetry_ns` is 1,180 ns false
on all its links for 15.1 s, and only a client's packets contradict that. Its set moves toward the false time, and now excludes true
time about a second before the correction. So this is a race within the open bug `contradicted-false-edit`: if the edit lasts 19 s,
0.7.0 fails with 14 of 16 seeds, and this version with 10.

## Tests that held for one packet timing

The new packets changed every random draw. These tests failed for that reason alone.

| Test | Without link-only sessions | Now |
|---|---|---|
| `EndOfAnUndetectedRamp...` | Fails with 6 of 100 seeds; with them, 5 | Counts over 12 seeds |
| `QueueAfterABreakIsNoStep` | 3 of 16; with them, 2 | Counts over 12 seeds |
| `SmallRevocationKeepsTheLockAndEndsInARing` | 15 of 24 | Allows 3 revocations, and checks that they end |
| `sweep-3-2221` | 3 of 6; with them, 1 | Counts over 4 seeds |
| `failover-in-small-disagreement` | 1 of 30; with them, 3 | Counts over 12 seeds |
| `relays-outvote-own-grandmaster` | 4 of 6; with them, 6 | A known failure |

`own-step-in-cut-off-ring` failed with 1 of 30 seeds in an intermediate version, and with none on 0.7.0. The runs diverge while both relays serve:
the lower one's checkpoint takes a 1 ms wide set of its stepped parent, and it later refuses its grandmaster. The cause is not traced.

## Open

- In `faults/blackout-ring-and-microwave`, the slowest restart takes 18 s (0.7.0: 28 to 39 s). By reading, 15 s of it is the majority timeout of a relay whose other parents are its descendants.
- Surveys do not survive the loss of the state file, and no raw samples survive a restart.

## Independent test

| `early_service` against 0.7.0's check | Result |
|---|---|
| A live relay that sends a standard timestamp in a link-only Follow_Up | Caught at all four relays |
| Data in correctionField or messageTypeSpecific | Was permitted; now caught |
| A converted time in place of a raw timestamp | Still permitted. `LinkOnlyTest.PacketsAreTheSameWhateverTimeTheRelayHolds` catches that mutant |
| The premises' edit times | Still permitted. They date a past edit, and belong to no timestamp |

These held:

- `run`: a relay restarted in holdover gave no Announce and no standard timestamp to ptp4l, ptpd or 0.7.0, each at the address of a killed
  link-only client; also with `steer_phc`, and (not ptpd) with permissive authentication.
- `run`: steered-ladder with PHC resets, a limit edit, a pause, restarts and a power cycle of link-only relays.
- `simulate`: those faults on declared and surveyed links, silent steps of 300 ns to 1 ms and of 40 ppb, and full relays in a cold start.
  A silent step of 2,000 ppb before the lock breaks `frequency` with 3 of 16 seeds; on 0.7.0, with 10.

The log of schedule 1612 showed [an endless revocation](bugs/revocation-circles-in-mesh.md), which the ring's test could not show.
`relays-outvote-own-grandmaster` had [its own cause](bugs/one-branch-wins-in-outage.md).

| Scenario, with other seeds | 0.7.0 | Now | Worse? |
|---|---|---|---|
| `failover-in-small-disagreement`: failing seeds | 29 of 200 | 28 of 200 | No. The first 40 alone gave 5 and 13 |
| `sweep-3-2221` | 2 of 12 | 0 of 12 | No |
| `surveys-behind-loaded-switches`: `relock` in 8 seeds; `availability` | 25; 8 | 26; 9 | No |
| `late-step-detection-in-burst`: seeds of 16 with `frequency`; `relock`; `bound` | 8; 5; 1 | 11; 1; 0 | Not shown |
| Schedule 1612: seeds with a false bound | 3 of 64 | 11 of 80 | Probably. Ending the revocations did not change it |
| Surveyed chain with kernel timestamps | | | [Yes](bugs/faster-survey-unlocks-kernel-chain.md) |

`EndIsNotTakenForANewFault`, `QueueAfterABreakIsNoStep` and `KnownFailureLoadedSurveyedHop...` were not compared with 0.7.0.
