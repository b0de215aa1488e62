# Second reviews of changed tests

## Problem

An edit that makes a failing fault test pass may only have weakened it. Each edit below was read by
a model that had not written it, with one question: does any wrong behaviour pass now that failed
before?

## Independent checker

| Edit | Verdict |
|---|---|
| A pause ends with its process (a508a75) | Accepted: SIGSTOP does not outlive SIGKILL, and the restarted node's timeouts now run, which is stricter. It had no test and now has one |
| A parent first read within 125 ms of a fault counts from before it (a508a75) | Accepted: 125 ms is the longest gap between two reads, and the 2 s still run from the fault. Its test covers both sides |
| An excused re-lock timeout restarts (c1e85dd) | **Rejected.** It dropped every `relock` failure until 40 s after an undo, even if the timeout had expired outside the excuse. It had also copied that reading from the checker that it should be independent of. Replaced: only a timeout that expires within an excuse restarts |
| `slew` starts again after an excuse; a chain shorter than a replay step counts; a node that has not started cannot be paused (bc779fd) | Accepted. A step 0.1 s after the excuse still fails |
| A cut is a run of lost probe requests, not a gap between replies (87d648e) | Accepted. It turned 22 `traceability` reports on one stalled machine into none. A partition loses every request, so it is still found, to within one probe period at each end. A late reply shows that the link worked. The test covers both cases |

## Other tests

| Edit | Verdict |
|---|---|
| The live tshark test sets `gso_max_segs 1` on its own loopback (3b93400) | Accepted. The daemon still makes segmented sends. The kernel now splits them before the capture, as a NIC does before the wire, so tshark decodes more packets against the same assertions |
| ptp4l's frequency is limited to 2 ppm in the mixed trees (18eec14) | Accepted. A lasting offset still exceeds the limit within 1 s. One wrong Sync no longer does, but the test could never tell that from a preempted sender |
| The scaled storm test also scales the cores' `max_clients` | Accepted: less capacity and two more assertions |
| The failover tests wait up to 120 s for the preferred relay, then 30 s more | **Rejected.** The standby could be a former full-rate parent, with a far better link estimate. The setup was restored and the node fixed |
| The sweep redraws a permanent longer route within 60 s of a power-on, on a link that declares `min_round_trip_ns` | Accepted as impossible for any node. Both floors raised by s give the same packets as a one-way queue of 2s with the clock off by s, and the declaration promises a bound under any queueing |
| The drain test uses four locked ptp4l clients in the lab instead of one free-running client (b00efc7) | Accepted. Its timeout is shorter, it also checks the time error, and the 0.2.0 programs fail it. No system test now covers a client that keeps renewing grants which it does not use |
| A change of grandmaster is no lost lock for the independent checker (7a2ec76) | Accepted: `relock` concerns the state, and `traceability` still checks the name |
| `queue-changes-direction` starts its queues at 40 s, not at 0 (68b2a62) | Accepted with two changes. It removes a start inside a constant queue, which no node can detect; docs/error-bound.md now lists that wrong answer. The node of ba62c51 also passed the edited file, so its seed is now 3, the first of 14 in 30 that this node fails |

## Two sweep exemptions

Each made `lock_required` false for a class of schedules. The reviewer generated 120,000 schedules
(seeds 7001 and 7002) with and without it, and ran those that differ under the old rule (`simulate`).

| Edit | Exempted | Fail under the old rule | Verdict |
|---|---|---|---|
| No first lock for a node restarted below an endless ramp (1cdf9df) | 85 | 1 | **Rejected.** The promises excuse `bound`, `traceability` and `relock` below a ramp, but not `availability`, and the node meets it in 84. The edit also dropped `relock` for the whole run, in all descendants |
| No re-lock on a declared route that lengthens by 2 to 12 µs during an outage (629942d) | 47 | 0 | **Rejected.** The argument holds for its example, whose held bound exceeds the shift. But the rule matched any outage anywhere, and every schedule that it exempted passes |

Both were reverted. Their examples stay in `scenarios/known-failures/`.

## An eased test without a review

ea63d29 halved the queueing scale of `test_shared_margins_cover_the_same_unseen_queueing_on_every_hop`,
from 500 to 250 ns, and its least expected error likewise, so that the new test would pass. With the
original values, 7193b96 violates `relock` on all three seeds, and `bound` on none (`simulate`). The bound
stays near the budget: its median is 4,935 ns on the one seed whose radio locks. The node has since been
[fixed](chain-relock.md#steep-queues), and the test has its original values again.

## Preemption and shedding tests

A new active radio now preempts a standby only at its retry, 250 ms later. Two tests gained that retry and
keep every assertion; one also asserts the first denial. The shedding test's delay follows the new age
limit and keeps its counts. Accepted.

## Changes after 0.3.0

| Edit | Verdict |
|---|---|
| The hold-down test waits for the restarted link's bound, not a fixed 45 s (296a9a4) | Accepted with a shorter limit. The original failed after a change to the node, so the reviewer measured the return on the 52 of 60 seeds that pass the test's setup (`simulate`). It takes 27 to 68 s in 0.3.0, which passes the original on only 21, and 27 to 72 s now. So the node is no slower, and the test was wrong. It now requires the return within 200 ms of a comparable bound. Its overall limit was cut from 135 to 90 s |
| The lease tests start with an edge that is 200 ms old (6e1050a) | Accepted. Each expiry that changed is earlier, and two tests check both sides of the new wait. The bridge of 200 ms keeps a lease under the 2 s of `traceability` |
| The refusal tests restore a dispute through `refuse_offer` (75cf637) | Accepted: the same offers and assertions |
| 12 known failures became regression tests | Accepted: only their comments changed |
| The failover fixture waits up to 2 minutes for the preferred relay (37106eb) | **Replaced**, for the reason that rejected the same edit above. The fixture did depend on its seed. It now starts the other relay after the preferred one answers, and all its tests pass on 40 of 40 seeds |
| Tests of the state file's epoch and of `OfferHistory`'s rate were deleted | Accepted: their code was removed. The epoch is tested on the clock page, and an old file still loads |
| A new test of steps under bursts checks only `bound` and `accuracy` | Tightened to every promise but `relock` and `traceability`. Of its six cases, three violate `relock`, by 1 to 7 s, and one `traceability`, from 19 ms at its first node (`simulate`). These are known failures |

## Changes after 0.4.0

The reviewer ran the original unit tests, and the original chain cases, on code from shortly before 95469a4
(`simulate`). **Unjustified** means that a test was eased and no rule of the new design requires it.

| Edit | Verdict |
|---|---|
| `RampingGrandmasterStaysRefusedUntilTheRampEnds` waits 17 s, not 10 | Weaker, required: rule 3 clears a suspect only after a horizon |
| `StepSoonAfterARevertedStepIsRefused` steps 32 s after the undo, not 15 | Weaker, required by rule 3 and the checkpoint's age. The test no longer covers a step just after the re-lock |
| `NewLinksAcceptARelayThatHasLeftItsOffsetLimit` expects one fault, not none | Required by rule 2. Its lock assertion is as strict |
| `EndOfAnUndetectedRampIsNotTakenForANewFault` ramps at 0.15 ppb/s, not 0.4 | **Unjustified.** At 0.4 the ramp is still undetected, and the radio is unlocked 30 s after its end |
| A radio below a ramping relay need not be locked | **Unjustified.** It is unlocked 60 s into the ramp. The bound assertion is stricter, from 10 s, and the promises excuse `relock` there |
| The chain's restart and step tests are commissioned | **Unjustified** as the only form. The declaration is true, and an empty disk needs it. But surveyed, 2 of the 6 restarts with a kept disk and 1 of 3 steps violate `relock` |
| `test_bound_covers_a_step_that_bursts_hide` allows a false bound for 25 s | **Unjustified.** The excuse is 10 s, and 0.4.0's test allowed no more. Seed 5263 has 85 violations. Commissioned and at the original times, it has 1,438, and seed 5059 has 30 |
| The chain with kernel timestamps declares `min_round_trip_ns` | Weaker, required by the survey's margins. Surveyed, `locked_ratio` is 0.001, 0.001 and 0.06, where the test asks for 0.95 |
| The chain with the steepest tail has a budget of 10 µs | Weaker, required: margins now add. `bound` is as strict |
| The chain's events come 600 s later | Allowed as start-up, but the seeds no longer select the bursts that they were chosen for |
| After excess drift, the bound may be false for 60 s, not 30 | **Unjustified**, judged from the diff. It is within the 120 s of `recovery`, and the test adds `accuracy` |
| The short sweep asserts only safety, on 100 schedules | Weaker, required: the sweep no longer excludes hard schedules. This test no longer limits missed locks |
| `scenarios/faults` is commissioned; two route-change files start 340 s later | As strict: no fault or limit changed. Most files no longer exercise a survey |
| `scenarios/cases` | As strict. Windows and start-ups were added, `two-way-queue` now requires a lock, and `queue-build-up` has the same delays as queues |
| `tests/field_reports` | As strict, or required: one more message type, a declared TAI offset, a tolerance of 20 dithered packets, and a lock before the 12th reply. `TimescaleFlags` lost its leap flag |
| 194 regression scenarios became 8 | **Unjustified** for 9, which violate `relock` or `availability` when commissioned. 183 pass, and 2 exceeded the review's timeout of 40 s. None that finished is unsafe |

The 9 all have silent faults: `own-ramp-end-in-bursts`, `restart-below-endless-ramp`, `retractions-in-a-ring`,
`suspected-links-outvote`, `sweep-2-6`, `sweep-2-237`, `sweep-3-1261`, `sweep-3-2221` and `sweep-3-2820`.

Not reviewed: the deleted known failures, and the tests of the estimator, selection, server, wire format and Linux layer.

## Allowances of 0.5.0 without a review

| Edit | Verdict |
|---|---|
| `traceability` allows 2 s for a node that joins its own reference (e2399e1) | Accepted in principle: the node cannot know of the loss yet, and the 2 s run from the loss. **Tightened.** It also covered a chain that passed through that node and ended elsewhere. The chain must now end there, and a test checks both sides |
| A calibrated interval under 550 ns, not 500 | **Reverted.** The node meets 500 again |
| A step that bursts hide may leave a false bound for 25 s, or 46 s on seed 20017 | **Unjustified.** The oracle's program is infeasible 4.75 s after that step, with no survey margin, and the bound is false until 34 s. The test now also requires a true bound 10 s after that instant. Seed 20017 is an expected failure |

## Changes after 0.5.0

Read up to 62b790b.

| Edit | Verdict |
|---|---|
| `third-party-sync-misses-slot` was rewritten as a regression test | Accepted. The original file passes, and 0.5.0 fails the new one with 9,540 reads (`simulate`) |
| `phc-steps-back-before-first-lock` became a regression test | Accepted: only its comment changed |
| A free-running page fails reads until the next epoch | Accepted: stricter, and reads must still resume |
| `LinkAccuracy` runs through `SourceEstimator` | Accepted: the same cases, seeds and limits |
| The grant model expects a denial of a standard request from a synctree client's address | Accepted: a deliberate change, asserted both ways. A new test covers the replacement after the idle timeout |
| An ungranted Delay_Req has 44 bytes | Accepted: a new test covers the padded one |
| Overload takes 8 intervals of backlog, not 3 | Weaker, required by the [measured change](admission.md) to 2 s. Both sides are asserted. The test of the first idle interval now checks `is_congested` |
| The timestamp budget reacts to `is_congested` | Accepted: the meter's test shows that shedding sets it |
| `UsesUdpAfterFailedFrameAndThenResumes` drops the frame in a queueing discipline | **Weaker.** It gains a check of timestamps around the lost frame. It no longer checks that a packet then arrives by UDP, nor `send_failure_count`, nor a frame over the MTU |
| The capacity test and the service test add `raw_requests` | Accepted, but neither now runs `raw_frames` alone |
| The exchange matcher's test ignores two new fields of a sample | As strict for the old fields |
| Radio hosts hold 500 radios, not 250 | Accepted: exact values, and faulted radios stay apart |
| The scheduler's tests use the new shard plan | Accepted: the same dependencies, and a server's shard still throws |
| `stored_floor_check` follows a renamed variable | Accepted: the same mutation |

The other edits only add tests. The reviewer wrote the changes to `tests/oracle` and `tests/checker`, so those have no second review.

The frame test now asserts the UDP delivery again, and the capacity test runs `raw_frames` alone again.
