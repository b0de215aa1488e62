# A rollback to 0.6.0 made a steered page stale

- **Found by** the independent test of the PHC fixes.
- **Symptom.** Reads failed with `SYNCTREE_ERROR_STALE_PAGE` for about 20 ms.
- **Cause.** 0.6.0 logs an adjustment before its first record, and only a record ended the need for checksums.
- **Fix.** Two unused bytes of the page name the last adjustment with a checksum. A later one may have none.
- **Test.** `OnlyAnAdjustmentOfAnEarlierReleaseMayLackItsChecksum`.
- **Cost.** None.
- **Rejected.** Accepting every zero checksum: a truncation gives one too.
