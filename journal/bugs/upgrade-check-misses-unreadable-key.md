# An upgrade gave no warning of a key file that the daemon cannot read

- **Found by** the independent test of the packages: `packages/upgrade_check_misses_unreadable_key`.
- **Symptom.** The next restart exited with status 2, which systemd does not retry.
- **Cause.** postinst checked the configuration as root, and the message about the key file's mode did not name its group.
- **Fix.** postinst checks as the daemon's user, and the message names the group.
- **Test.** `test_installation_warns_of_a_key_that_the_daemon_cannot_read`.
- **Cost.** None.
