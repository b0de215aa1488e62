# A relay's CANCEL ended its ptp4l parent's service

- **Found by** a field test with ptp4l 4.4.
- **Symptom.** A relay never locked to a parent that lists it as a backup with `logQueryInterval -3`, and held over after a restart with 2.
- **Cause.** A CANCEL without a flag applies to both directions. The relay refuses standard clients by CANCEL until it locks.
- **Fix.** A server's CANCEL has maintainRequest. The mirror image had the same fault, so a client's has maintainGrant, and both are obeyed.
- **Test.** `RelayThatRefusesItsParentAsAClientKeepsThatParentsService`.
