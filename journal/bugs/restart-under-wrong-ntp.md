# A grandmaster that restarted below a wrong NTP server left class 6

- **Found by** the independent test of the reference fixes: `verify-reference/wrong_system_clock_ends_holdover`.
- **Symptom.** A running daemon ignores NTP once it has confirmed the receiver. A restarted one refused that receiver.
- **Cause.** The agreement was only in memory.
- **Fix.** A file beside the control socket has the confirmed offset of TAI from `CLOCK_MONOTONIC_RAW`, and the UTC offset.
- **Test.** `test_only_a_confirmed_second_outlasts_a_restart`.
- **Cost.** A restart no longer reveals a receiver that NTP confirmed while both were equally wrong.
- **Limit.** After a reboot, a receiver that is 2 s ahead at time T and an NTP server that is 2 s behind at T + 2 s give the same inputs.
