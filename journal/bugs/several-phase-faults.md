# Several phase faults in a ring (open)

- **Found by** a model of three rings of six relays, with 300 draws of fibres that are 2 to 3.8 µs asymmetric.
- **Symptom.** With two faults, 66 draws named only one, and with three, 154. The other shows once that is corrected. With equal bounds
  of 4.5 µs on all servers, up to 17 and 48 draws named a relay without a fault.
- **Cause.** `phase_faults.py` decides each dispute by rank, and merges the suspects of one chain. It does not check that the causes account for the size of each difference.
- **Untried.** Solve for the fewest offsets on the edges of the active tree that give the measured differences.
- **Test.** `test_each_fault_in_one_ring_is_named`.
