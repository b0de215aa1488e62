# A returning daemon dropped a 2 µs jump that readers had covered

- **Found by** an independent test of the sweep's fixes, `drift_under_stopped_daemon.py`.
- **Symptom.** After a stop of 15 s, an error of 2 µs with a bound of 400 ns for up to 0.3 s, and then a late lock.
- **Cause.** A PHC read that was wider than the jump, but not `is_slow`, counted as conclusive. A running daemon sees the jump at its next
  narrow read. After a stop, the wide read replaced the forecast. A reader's wide read hid the jump too.
- **Fix.** Against a forecast that is over 0.25 s old, a read is slow from 0.5 µs above twice the usual width, and not 5 µs. It is repeated.
  If it stays slow, all that it cannot exclude counts as a jump, for the daemon too.
- **Test.** `WideReadAfterAStopCoversAJumpThatNarrowReadsShow`.
- **Cost.** Under a stopped daemon, a reader with slower PHC reads repeats them for up to 4 ms.
