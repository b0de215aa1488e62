# An adoption kept the clients' calibrations

**Found by.** Independent test of the operator's tools.

**How it showed.** tester-operator/adopt_keeps_clients_calibration: after `adopt` on its relay, a radio locked 4.0 ms off with a bound of 1.7 ms.

**Cause.** An adoption only withdrew, which undoes one horizon. The relay had been wrong for longer.

**Fix.** An adoption by command, by timeout or by a majority of first sets revokes. One by two grandmasters or by relays follows a jump of the node's own oscillator, and still only withdraws.

**Test.** `AdoptionByTheOperatorRevokes` in tests/bound/source_bank_test.cpp.

**Cost.** The clients calibrate again, which needs their references.
