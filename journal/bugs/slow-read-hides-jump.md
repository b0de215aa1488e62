# A slow read hid a jump of the PHC

- **Found by** the independent test of the follow-up fixes: `verify-followups/interrupted_read_misses_jump`.
- **Symptom.** A preempted read omitted a reset of 60 µs from its bound.
- **Cause.** A measurement of up to 50 µs was accepted, and its whole duration counted as tolerance.
- **Fix.** A measurement that takes 5 µs more than twice the forecast's is repeated for up to 4 ms. If it is still slow, a reader
  adds all that it cannot exclude to the bound, and the daemon drops the batch of timestamps.
- **Test.** `SlowReadOfAReaderCoversAJump`.
- **Cost.** More PHC reads where their duration varies.
- **Regression.** Reads that slowed for good made a relay drop timestamps for 4 s (`verify-phc/slower_phc_reads_drop_lock`).
  Three slow checks in a row now widen the forecast (`ReadsThatStaySlowerAreConclusive`).
- **Limit.** If every read is slow, a jump gives the same values as a read whose instant is later within the call. Covering that
  at each read would keep such a node from ever locking.
