# Short pauses along a chain extended its lease

- **Found by** the independent test of clients and outputs: `clients/short_pauses_add_up`.
- **Symptom.** After six overlapping pauses of 150 ms, a radio was locked 2.3 s after its chain was last complete.
- **Cause.** Each hop tolerates a gap of 200 ms, and the lease leaves room for one in the whole chain.
- **Fix.** A relay deducts the longest recent delay of its tick from the lease that it passes on.
- **Test.** `ShortPausesAlongAChainDoNotExtendItsLease`.
- **Cost.** Leases below a stalled relay are shorter for up to 7 s. The part of a pause before the next tick is due
  cannot be observed.
- **Rejected.** Deducting the whole gap between ticks would take 0.5 s from every lease at eight hops.

## The deduction on busy hosts

In two void runs of 300,000 radios (`run`), 100 to 3,000 radios at depth 6 to 8 were in holdover at any time, below relays that were often late. A relay that is late again and again always deducts,
and each added its longest delay of the last 3.35 to 6.7 s. But a pause can matter only to a lease that is issued soon after it: to bridge 1.75 s, the later pauses would take the whole lease.
So a relay now adds its longest pause that ended at most 1.75 s before the lease's origin.

`simulate`, a ladder of eight levels in which each relay pauses at random, with exponential durations of up to 0.5 s; one seed. `transmit_ratio` is 1 in all runs.

| Mean pause; mean gap | `locked_ratio` before | After | Without any deduction, which is unsound |
|---|---|---|---|
| 40 ms; 0.5 s | 0.805 | 0.986 | 1 |
| 80 ms; 0.5 s | 0.242 | 0.482 | 0.985 |
| 200 ms; 2 s | 0.886 | 0.969 | 0.995 |

120 series of eight adjoining pauses, upward, downward and shuffled, each followed by a crash at the top, give the same `locked_ratio` before and after, and no violation.
The rest needs the times of the pauses on the wire, because the sum counts pauses that do not adjoin. It also remains the cause of the loss at a change of grandmaster.

An independent test ran 100 random trees with 2 to 12 adjoining or overlapping pauses of up to 0.6 s and a crash among them. None has a violation.
