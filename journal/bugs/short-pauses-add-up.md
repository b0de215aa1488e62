# Short pauses along a chain extended its lease

- **Found by** the independent test of clients and outputs: `clients/short_pauses_add_up`.
- **Symptom.** After six overlapping pauses of 150 ms, a radio was locked 2.3 s after its chain was last complete.
- **Cause.** Each hop tolerates a gap of 200 ms, and the lease leaves room for one in the whole chain.
- **Fix.** A relay deducts the longest recent delay of its tick from the lease that it passes on.
- **Test.** `ShortPausesAlongAChainDoNotExtendItsLease`.
- **Cost.** Leases below a stalled relay are shorter for up to 7 s. The part of a pause before the next tick is due
  cannot be observed.
- **Rejected.** Deducting the whole gap between ticks would take 0.5 s from every lease at eight hops.
