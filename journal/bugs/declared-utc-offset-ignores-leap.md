# A declared UTC offset outlasted an announced leap second

- **Found by** the independent test of the clients: `tester-clients/declared_utc_offset_ignores_leap`.
- **Symptom.** With `tai_offset_s = 37` below a ptp4l that announced the valid offset 38, a radio locked 1 s off.
- **Cause.** A declaration disabled every check of the Announce. It also gave a lock 37 s off below a parent that had begun
  to stamp TAI, as ptpd does when it gets UTC data.
- **Fix.** A declaration of UTC that the Announce contradicts gives `ambiguous_timescale`, until either is corrected.
- **Tests.** `DeclaredUtcOffsetThatAnnounceContradictsIsRefusedUntilItIsCorrected`,
  `DeclaredOffsetOverridesADefaultOffsetAndAllowsGpsTime`.
- **Cost.** A grandmaster that announces valid TAI and stamps UTC can no longer be used; it must clear ptpTimescale.
- **Follow-up.** `verify-reference/ptpd_sets_valid_flag` showed that the contradicting Announce still confirmed the samples
  before it, which gave a dispute and a true bound of 37 s. It now confirms none (`AnnounceThatContradictsADeclarationConfirmsNoSample`).
- **Rejected.** Following the Announce: the operator may have declared the value because the Announce is wrong.
- **Limit.** A parent that announces nothing about a leap second sends the packets of one that had none, a second earlier.
