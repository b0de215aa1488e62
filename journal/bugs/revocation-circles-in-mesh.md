# A revocation circled in a mesh for ever

- **Found by** the log of schedule 1612 of seed 750002. No promise failed, so no sweep reported it.
- **Symptom.** After one edit, six of eight relays and all radios revoked up to three times a second until the run ended: 2,334 revocations
  in 150 s. Each discards a set and the calibrations that rest on it, and widens the checkpoint.
- **Cause.** A relay that hears of an edit through a second parent dates its revocation anew. Every node took the revocation time of every
  parent, also of a descendant that it had never used. Its clients revoked for that time, which reached the first relay twice again.
- **Fix.** Only a parent that the node has used, or may have used before a loss of files, raises its revocation time. The others raise its edit time,
  so a later failover still revokes nothing. Use runs only away from the grandmaster, so the times converge. The schedule now has 41 revocations.
- **Test.** `RevocationTest.RevocationEndsInAMesh`.
- **Cost.** None in `sweep --seed 5551`: 2,000 lifecycle schedules pass, and 15 of 400 others fail, with and without the fix.
