# A restart forgot that NTP had refuted the receiver

- **Found by** the independent test of the clients: `tester-clients/restart_forgets_refused_second`.
- **Symptom.** After a loss of NTP and a restart, a node locked 2 s off.
- **Cause.** The refusal was only in memory.
- **Fix.** [The file of the confirmation](restart-under-wrong-ntp.md) holds either verdict.
- **Test.** `test_refused_second_outlasts_a_restart_without_ntp`.
- **Cost.** After a wrong NTP service has stopped, a restart no longer replaces setting the system clock.
- **Limit.** A reboot clears the runtime directory, and leaves a host without NTP.
