# A lock can take over 30 s (open)

- **Found by** independent simulation and the sweeps: `scenarios/restarts-in-queue` and `scenarios/chain-at-1-hz`.
- **Symptom.** 94 schedules of `sweep --no-operations --count 8000 --seed 910001` had an avoidable `relock` miss (`simulate`). On 0.6.0, of 600
  restarts in chain-9, 4 are late on commissioned links and 42 on surveyed ones.

## Fixed: the lease on slow links

Every node of a chain holds the same expiry. At 1 Hz, a renewal has 0.75 s to pass all hops, and one lost exchange was repeated only
after 250 ms. The nodes below had asked already, and asked again a whole period later. Now a client at 6 Hz or less asks at each tick
in the last 0.5 s of its lease, which replaces the repetition. Eight hops, mean of four seeds; the start-up takes 6% of the run:

| Rate; loss | Locked ratio before | After | The radio's exchanges over its configured ones |
|---|---|---|---|
| 1 Hz; 0 | 0.84 | 0.93 | 2.5 |
| 1 Hz; 2% | 0.46 | 0.93 | 2.9 |
| 1 Hz; 8% | 0.02 | 0.89 | 3.6 |
| 2 Hz; 0 | 0.94 | 0.94 | 1.0 |
| 2 Hz; 8% | 0.43 | 0.93 | 2.2 |
| 4 Hz; 8% | 0.87 | 0.94 | 1.2 |

The tests are `chain-at-1-hz` and `lossy-chain-at-2-hz` in scenarios/regressions/.

## Attempts at the rest

Each change ran alone on 94 failing scenarios: the two above, and 92 of those schedules. Unsafe schedules are of
`sweep --broken-limits --no-operations --seed 910002 --count 1200`, which has 156 without a change.

| Change | Passes | Unsafe | Decision |
|---|---|---|---|
| The lease, as above | 5 | Not run | Taken |
| Limit a composed set's rate by the node's declared offset | 11 | 162 | Rejected: it costs safety when that limit is false |
| Intersect with the newest own set, not only the checkpoint | 7 | 156 | Rejected: after a failover it narrows by two grandmasters at once, without the horizon in which a ramp shows |
| The same with a polygon | 6 | Not run | As above |
| Promote a calibration while its own link is the active one | 7 | Not run | Left to the calibration's rules: the receiver that gave it may have been failing |
| Tick at 32 Hz on slow links | 6 | Not run | Not needed beside the lease. It lowers 2.5 to 1.7 above |
| Count a grandmaster in holdover toward a first lock | 0 | Not run | No effect |
| No hysteresis after the first lock | 3 | Not run | Rejected: up to 51 changes of state in one miss |
| No confirmation of a narrow set | 6 | Not run | A safety rule, dropped for diagnosis |
| The oracle draws no packets for an idle link | 6 | | For diagnosis |
| All together | 40 | Not run | |

So even the unsound changes leave more than half, against a goal of a tenth. In 53 schedules that remain, the node is over its budget where the oracle is not:

| Cause | Example index |
|---|---|
| The bound stays within about 15% of the budget, mostly on surveyed links. The oracle needs no survey margin, and measures from true time | 1319, 2759, 7817 |
| A standing queue or a longer route lets the set grow faster than the oracle's. A hop passes on a box of time and rate, where the oracle solves the whole chain at once | 1482, 1526, 4656 |
| A first lock after a power cycle waits for its frequency check on a wide link | 4534 |
| A link without path limits has no calibration when the receiver is lost. The oracle calibrates from the first pulse, and forgets nothing | 1840, 5071 |

These causes are read from each node's log, and only the switches above were confirmed by a change. Steering toward the middle of the
set would shorten the first two, but the estimate is documented to stay, and it would add microseconds of real error.

**Tests.** `restarts-in-queue`, `bound-near-budget`, `slow-frequency-check` (since fixed) and `receiver-lost-before-calibration` in
scenarios/known-failures/, and the expected failures of tests/system/test_chain_accuracy.py.

## With reloads, lost files and resets

`sweep --seed 260008 --count 4000` has 106 schedules with an avoidable miss. The causes are read from the nodes' logs.

| Further cause | Example index | Expected failure |
|---|---|---|
| A wider limit discards a calibration in a GNSS outage | 147, 801, 1301 | `widened-limit-discards-calibration` |
| A wider limit revokes the time in a standing queue | 6 | `widened-limit-in-queue` |
| The page is lost in a standing queue. The oracle forgets nothing | 1506, 3150, 3928 | `lost-page-in-queue` |
| A client, or a standby without a lease, has the narrower set | 356, 909, 2681, 3098 | `standby-has-better-holdover` |
| A refusal outlasts a corrected declaration | 882, 2048 | `corrected-asymmetry-stays-disputed` |
| A late grant of 16 Hz replaces that of a survey's 64 Hz, and postpones the renewal | 2075, 2161 | Fixed: `LateGrantOfAnEarlierRateDoesNotPostponeTheNewRate` |
| A first lock's frequency check takes 50 s at the budget, and the wait for a majority starts only after it | 487, 1495 | `slow-frequency-check` |

In the first two, the node has the same inputs if the earlier limit was false.

Any change of timing redraws the delays, so a saved set of failures overstates a gain. The first change below passed 17 of the 106,
and gave 26 others a miss. Unsafe schedules are of `sweep --broken-limits --seed 910002 --count 1500`.

| Change | Misses | Unsafe | Decision |
|---|---|---|---|
| None | 106 | 196 | |
| A first lock's fill time of 10 s, not 25 s | 111 | 195 | Rejected: no gain |
| The frequency check and the wait for a majority both end after a horizon within the budget | 102 | 197 | Not merged: a timeout would stand for the frequency check of promise 5. Also, relay-7 of chain-9 without its state file takes 75 s, against a ceiling of 74 s |
| That, and a new request after a late grant of another rate | 97 | 194 | Only the new request is taken, as below |
| A survey's tail counts as thin only if ranks 17, 68 and 270 of all its packets also thin out | Not run | Not run | Rejected: `surveys-behind-loaded-switches` still never locks |

**An error of the oracle.** It took 0 for the least measured delay, although `delay_asymmetry_ns`
[may stand for a timestamp latency](wide-asymmetry-limit-is-clamped.md). That made 5 of the 97 misses avoidable.
The test is `NetworkOracleTest.DeclaredAsymmetryMayBeATimestampLatency`.

**A wander limit of 100 ppm is a limit.** 0.6.0 has the same locked ratio, 0.004, on `wander-limit-of-100-ppm`. Two oscillators give the same
packets until a slew starts. Then one moves by 100 ppm in the direction of the slew, which breaks promise 1, and the other does not.

**A late grant (fixed).** A client that receives a late grant of another rate now requests its rate again at once. That redraws the
delays of two known failures:

- `suspected-links-outvote` has 8 misses on its own seed, where it had 6, and its ceiling follows. Seeds 1 to 12 have 65 in all, where they had 78.
- Both rerouted radios of `longer-route-during-outage` still miss, but the oracle finds only about one such miss in 40 avoidable. The
  scenario now has 40 of them, with the same ceiling. It gives equal counts with and without the fix, on six seeds.
