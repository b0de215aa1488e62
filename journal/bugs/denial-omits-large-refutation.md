# A denial cannot pass on a refutation of over 256 s

- **Status.** Open. Found by an independent test.
- **Symptom.** A grandmaster without `holdover_budget_ns` has locked 1,000 s off, restarts, and NTP refutes it. Its bound is 1,000 s, and
  that of its relay and radio is 256 s.
- **Cause.** A client takes a larger error from the radius of a reply. A restarted server sends only denials, whose shift ends at 256 s.
- **Rejected.** Reading a larger shift as unbounded: the sum is random after a lost disk. Granting after a refutation: a restarted relay may not.
  The fix is a radius in the denial.
- **Test.** `test_clients_cover_a_refutation_beyond_any_declaration`, an expected failure without the key.
