# After a jump of a steered PHC, later timestamps are refused (open)

- **Found by** a unit test, from a report of refusals for about 2 s after a start.
- **Symptom.** For 2 s after a jump, a timestamp older than 0.4 s gives `SYNCTREE_ERROR_OUT_OF_RANGE`, although it follows the jump.
  A restart counts as a jump on a driver that may clear its adjustment.
- **Cause.** The log holds 0.4 s. Older timestamps use `spread_exponent`, which is set only after 1.5 s without a jump.
- **Fix.** None. A segment needs the time of the last jump, and the page is full.
- **Test.** `KnownFailureTimestampFromAfterAJumpIsRefusedOnceItLeavesTheLog`.
- **Rejected, by analysis.** With a spread for a shorter window, installed readers would convert timestamps from before the jump.
