# Several phase faults in a ring

- **Found by** a model of rings of six relays, with 300 draws of fibres that are 2 to 3.8 µs asymmetric.
- **Symptom.** With two or three faults, an incident often named only one.
- **Cause.** `phase_faults.py` decided each dispute by rank, and merged the suspects of one chain. It did not check that the causes account for the size of each difference.
- **Fix.** A relay that disagrees with the only parent that steers it shows that link's error directly. These errors are subtracted from every difference and bound, and the ranks decide the remainder.
  An undecided dispute names the tops of the two agreeing chains.
- **Test.** `test_each_fault_in_one_ring_is_named` and `test_equal_bounds_implicate_no_healthy_relay_alone`.

Two rings, 300 draws each, without daemons. Each cell has the draws with exactly the faulty relays; with an undecided incident; with a missed fault; with a healthy relay named alone.

| Faults | Bounds | Before | After |
|---|---|---|---|
| 1 | True | 300; 0; 0; 0 | The same |
| 2 | True | 193; 5; 102; 0 | 288; 5; 7; 0 |
| 3 | True | 66; 3; 231; 0 | 281; 6; 13; 0 |
| 1 | All 4.5 µs | 188; 112; 0; 0 | The same |
| 2 | All 4.5 µs | 102; 100; 98; 0 | 122; 172; 6; 0 |
| 3 | All 4.5 µs | 34; 91; 172; 3 | 74; 218; 8; 0 |

The misses that were inspected have errors of one sign at both ends of a ring, which no client can measure.

Wrong guesses, each of which named healthy relays in up to 88 draws:

- Dropping the pairs that only one relay measures. That made the two halves of a ring unequal, so the size of a group decided a tie.
- Subtracting a link's error from what its two ends measure. They measure through that link, and so never saw it.
- Keeping the evidence within two hops of a dispute. A second fault can cancel the first, and a truncated group looks smaller. With such a fault, each refresh now compares all clients.

A sparse solver over all edges was not built: fusion moves a relay by a part of its standby's error, so the differences are not sums along the tree.
