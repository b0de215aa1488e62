# A signal killed the daemon after an ignored state file

- **Found by** the independent check of recorded reads: `tester-record/signal_kills_daemon_after_ignored_state_file`.
- **Symptom.** SIGHUP killed the daemon, and SIGTERM skipped its orderly exit.
- **Cause.** The warning started the log thread before the signals were blocked.
- **Fix.** The daemon blocks them before it reads the state file.
- **Test.** `test_signals_are_handled_after_an_ignored_state_file`.
- **Cost.** None.
