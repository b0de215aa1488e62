# A holdover stayed narrow after NTP had refuted its second

- **Found by** the independent test of the clients: `tester-clients/refused_second_leaves_narrow_holdover`.
- **Symptom.** A node locked to a receiver that was 2 s off, before NTP synchronized. After the refusal, a relay, a radio and a
  grandmaster's clients held over 2 s off, with bounds under 100 µs.
- **Cause.** Only a grandmaster covered the measured offset, and it did not tell its clients.
- **Fix.** If the node's own time is whole seconds from the system clock, the refusal is a [revocation](refuted-second-is-not-revoked.md).
- **Rejected.** Revoking at every refusal: a receiver that has only now changed its second refutes nothing.
- **Tests.** `RefutedSecondTest`, `test_holdover_covers_a_system_clock_that_refutes_the_locked_second`.
- **Cost.** If NTP is the wrong one, the subtree's holdover is as wide. Clients that run 0.6.0 know no revocation.
