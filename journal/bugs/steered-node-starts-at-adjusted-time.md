# A steered node started at the adjusted PHC's time

- **Found by** reading, when two changes were merged. No release had its effect.
- **Symptom.** After a restart with `steer_phc` and a smaller steering error, the bound was minutes wide.
- **Cause.** The node was created before the adjustment log was attached, so its start time was not raw time. Nothing
  used that time until the stored sets were converted to changed limits at it.
- **Fix.** The start time comes from the page's writer, which removes the adjustments.
- **Test.** `test_steered_restart_with_a_finer_resolution_keeps_its_bound`.
- **Cost.** None.
