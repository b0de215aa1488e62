# A standby's frequency fault cuts the relative bound (a limit)

- **Found by** an independent test: 52 silent faults at a standby relay, the active relay, a radio and a grandmaster.
- **Symptom.** Four radios follow one relay, and their standby's frequency steps by 100 ppb. On 8 of 10 seeds, `relative_bound` is false from about 2.5 s to 5 s after the step, by 10 to 44 ns. Both absolute bounds hold.
  Steps of 500 ppb and ramps of 10 ppb/s do the same. Phase steps, and frequency steps of 20 or 3,000 ppb, did not.
- **Cause.** The results of all common relays are intersected. The two radios measure the standby at different instants, once a second, so the fault moves its result until a link breaks.
  A disjoint result gives the hull, which is true. A partial overlap cuts the truth out, by at most the width of the healthy relay's result.
- **Why it stays.** Until a link breaks, the packets fit the declared limits. The hull of all relays would be as wide as the worst standby, and would lose the bypass of a queue on which the 650 ns rests.
  The narrowest result alone can be the faulty one. Using standbys only while either radio's active link is queued would make it rarer; that needs a flag in the commitment, and was not built.
- **Two worlds.** In the first, the standby steps. In the second, it is healthy, the radios' oscillators differ by an offset inside the cut interval, and other delays give the same timestamps.
  Neither a link's set nor the intersection is empty, so no node can refute the second. A bound that holds in the first must therefore take nothing from a standby in the second.
- **What that costs.** With only the anchors on both radios' active chains, the scenario has no violation on seeds 1 to 3. But `neighbors/one-relay` then has a p99 of 589 ns and a maximum of 911 ns (seed 111),
  against at most 478 and 589, and a target of 650. The flag above would leave the same two worlds in each queue. So the standbys' limits stay among the bound's assumptions.
- **Test.** `scenarios/controls/standby-step-cuts-relative-bound.toml`.
