# A backward reset made a locked page read as free-running

- **Found by** the sweep with PHC resets.
- **Symptom.** A daemon died just after its first lock, its PHC stepped back, and reads gave arbitrary time in the same epoch.
- **Cause.** The locked record seemed not yet active, and its predecessor was checked for a reset only if it named a parent.
- **Fix.** The predecessor of a locked record is checked too. Checking every record caused [another bug](stopped-phc-fails-free-running-reads.md).
- **Test.** `regressions/reset-after-first-lock` and `regressions/grandmaster-reset-after-first-lock`.
- **Cost.** None.
