# Stored samples made a third party a falseticker

**Found by.** Independent test of the stored samples, by reading. No release had it.

**How it showed.** While the client's daemon was down, a third-party grandmaster stepped within its `max_error_ns`, or changed from UTC to TAI. The restarted client disputed it and had no lock for over 5 s. Its bound held in both tests.

**Cause.** Samples apply only to the same oscillator epoch. A third party sends none, so the client counts the changes of its Announce from 1, and the next process began at 1 again.

**Fix.** A third party's samples are not stored. Keeping the counter would not do, because a process that is down sees no Announce.

**Test.** tests/field_reports/third_party_restart_test.cpp. The lab's third party returns to the same phase after a loss of its reference, so the sweep does not draw this.

**Cost.** A client of a third party has only its source's set after a restart, as in 0.7.0.
