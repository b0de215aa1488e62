# A corrected declaration about the PHC's driver revoked nothing

- **Found by** reading the code.
- **Symptom.** A relay with `steer_phc` restarted with a higher `phc_resolution_ppb`, or without `phc_keeps_adjustment`. It and its clients kept
  the sets that the old value had proved.
- **Cause.** The resolution was taken for one of the steering errors that each start measures anew. `SourceLimits` had neither key.
- **Fix.** It has both, with the driver's defaults applied. A higher resolution revokes by the difference for a horizon, and a cleared
  adjustment by `max_offset_ppb`.
- **Elsewhere.** Every other numeric limit of the configuration is in `SourceLimits`. A change of `reference.source`, of `reference.utc_offset_s`,
  of an interface or of `steer_phc` itself revokes nothing, because none withdraws a limit.
- **Rejected.** Adding the resolution to the stored `max_wander_ppb` needs no new field, but would revoke when `steer_phc` is enabled.
- **Test.** `test_corrected_driver_declaration_revokes`.
- **Cost.** Version 5 of the checkpoint file. A value that an older file did not store is taken to be unchanged.
