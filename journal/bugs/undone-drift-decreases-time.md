# A reset that undid over 10 ms of drift decreased time between two readers

- **Found by** reading [the fix for covered resets](covered-reset-steps-back-within-epoch.md).
- **Symptom.** Under a stopped daemon, one reader sees a PHC that has gained 20 ms. A reset undoes that, and a second reader gets an earlier time.
- **Cause.** A reader waited for at most 10 ms of unseen drift, but accepted any lead. A resumed daemon's new forecast also ended the wait.
- **Fix.** One limit of 250 ms applies to both: a read with a larger lead fails, and the wait covers every smaller one.
  A resumed daemon keeps the old forecast on the page until that wait is over.
- **Tests.** `ResetThatUndoesADriftNeverDecreasesTimeBetweenTwoReaders` and `ResumedDaemonLetsReadersWaitForADriftThatAResetUndid`.
- **Cost.** After a stop of an hour, a reader's first read spins for 250 ms instead of 10 ms. A PHC that gains 1 ppm on its forecast
  fails reads after 3 days without a daemon, when their bound exceeds 250 ms.
- **Rejected, by analysis.** A wait without a limit fails every new reader after some hours, without any drift. Delaying the reads that
  have a lead slows each read, and not only the first.
