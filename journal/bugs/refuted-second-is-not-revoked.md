# Three gaps in the check of a second against NTP

**Found by** the independent test of the GNSS fixes. Each left a node 2 s off, with a bound of at most 4 ms.

| Script in verify-gnss | Cause | Fix | Test |
|---|---|---|---|
| refuted_second_with_faults | The revocation was a presumed one, which a restarted relay does not send before its lock | It is an ordinary revocation | `RefutedSecondTest.RelayRevokesItsLocalReference` |
| holdover_without_pulses_ignores_ntp | Only a pulse led to the comparison | The poll compares a holdover on unconfirmed pulses. An empty `.second` file records such pulses across a restart | `test_holdover_without_pulses_is_compared_with_the_system_clock` |
| changed_second_ends_refusal | A step of the pulses cleared a refusal as well as a confirmation | It clears only a confirmation | `test_refusal_outlasts_a_change_to_another_wrong_second` |

**Rejected.** Comparing every holdover: one wrong NTP server would end that of every grandmaster, even after a confirmation.

**Cost.** The revocation discards the calibrations that rest on the receiver, even if NTP is the wrong one. Each restart
during a refutation widens the subtree's bounds again. A corrected receiver stays refused while an unsynchronized system clock is over 0.5 s off.
