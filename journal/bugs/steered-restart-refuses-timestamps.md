# A restart made recent timestamps of a steered PHC unconvertible

- **Found by** the independent check of recorded reads: `history/steered_restart_refuses_timestamps`.
- **Symptom.** For 1.5 s after a restart, timestamps older than 0.4 s were refused.
- **Cause.** The summary of the adjustments that have left the page's log started empty.
- **Fix.** It starts from the spread of the page's newest adjustment.
- **Test.** `RestartKeepsOldTimestampsConvertible`.
- **Cost.** None.
