# Silence or a failover decided a dispute

**Found by.** Independent tests of the clients' record and of the operator's tools.

**How it showed.** Locked 10 µs to 1 ms off: record/disagreement_expires_with_silent_truechimer, record/wide_standby_dismisses_cover, record/single_relay_outvotes_holdover_truechimer, operator/refused_relay_is_adopted_after_failover.

**Cause.** The rules looked only at current sources. A disagreement between truechimers was not recorded, any standby ended the cover of a silent suspect, and a relay was adopted although a truechimer had contradicted it.

**Fix.** Two grandmasters outvote a truechimer, and both sides are refused if one falls silent. A cover ends only once truechimers exclude it or confine it to the checkpoint. A refusal records that a truechimer corroborated it, with or without a lease.

**Test.** `DisagreementTest` and the tests before it in tests/bound/source_bank_test.cpp.

**Cost.** Stopping the wrong one of two disagreeing truechimers now needs `adopt`, or an hour.
