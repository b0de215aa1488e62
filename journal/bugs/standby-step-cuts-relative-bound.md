# A standby's frequency fault cuts the relative bound (open)

- **Found by** an independent test: 52 silent faults at a standby relay, the active relay, a radio and a grandmaster.
- **Symptom.** Four radios follow one relay, and their standby's frequency steps by 100 ppb. On 8 of 10 seeds, `relative_bound` is false from about 2.5 s to 5 s after the step, by 10 to 44 ns. Both absolute bounds hold.
  Steps of 500 ppb and ramps of 10 ppb/s do the same. Phase steps, and frequency steps of 20 or 3,000 ppb, did not.
- **Cause.** The results of all common relays are intersected. The two radios measure the standby at different instants, once a second, so the fault moves its result until a link breaks.
  A disjoint result gives the hull, which is true. A partial overlap cuts the truth out, by at most the width of the healthy relay's result.
- **Why it stays.** Until a link breaks, the packets fit the declared limits. The hull of all relays would be as wide as the worst standby, and would lose the bypass of a queue on which the 650 ns rests.
  The narrowest result alone can be the faulty one. Using standbys only while either radio's active link is queued would make it rarer; that needs a flag in the commitment, and was not built.
- **Test.** `scenarios/known-failures/standby-step-cuts-relative-bound.toml`.
