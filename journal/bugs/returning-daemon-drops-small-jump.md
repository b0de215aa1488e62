# A returning daemon drops a 2 µs jump that readers had covered (open)

- **Found by** an independent test of the sweep's fixes, `drift_under_stopped_daemon.py`.
- **Symptom.** After a stop of 15 s, an error of 2 µs with a bound of 400 ns for up to 0.3 s, and then a late lock.
- **Cause.** A first PHC read that is wider than the jump, but not `is_slow`, counts as conclusive. A unit test shows that; it was not measured in the daemon.
- **Test.** `KnownFailureWideFirstReadAfterAStopHidesAJumpThatReadersCovered`.
- **Not tried.** After a stop, repeat the read until it is about as narrow as `offset_error_ns`. Readers share `is_slow`, so a lower threshold would delay their reads too.
