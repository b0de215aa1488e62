# A radio locked 37 s off after ptpd cleared its valid flag

- **Found by** the independent test of the clients: `tester-clients/ptpd_clears_valid_flag`.
- **Symptom.** ptpd got `utc_offset_valid=n` and stamped UTC. The radio disputed it, and locked 37 s off after `reset-clock`.
- **Cause.** [The earlier fix](ptpd-without-valid-flag.md) kept TAI for as long as Announce messages continued.
- **Fix.** Without the flag, each reply must also continue the clock of the last confirmed one, within half of the least
  UTC offset. The Announce that clears the flag confirms nothing, because ptpd steps before it sends that message.
- **Tests.** `ParentThatClearsTheValidFlagAndStampsUtcIsRefused`, `ValidFlagBeforeTheFirstReplyDoesNotProveTai`.
- **Cost.** The samples of one Announce period, when the flag clears.
- **Rejected.** Refusing every parent that clears the flag: a grandmaster on TAI does so when its leap second data expires.
