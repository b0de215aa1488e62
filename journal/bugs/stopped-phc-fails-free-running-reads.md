# A stopped PHC failed the reads of a page that never locked

- **Found by** CI, in `test_service_from_installation_to_purge`.
- **Symptom.** After the first start on an emulated machine, reads returned `OSCILLATOR_RESET`, where 0.6.0 reads as free-running.
- **Cause.** The emulated NIC's PHC does not count, so every check finds a reset. An [earlier fix](reset-after-first-lock-reads-free-running.md) made a reset fail the reads of every record, even one with nothing to invalidate.
- **Fix.** A reset fails the read only if the record has locked, names a parent, or has a successor that has locked.
- **Test.** `StoppedPhcTest`.
- **Cost.** None.
- **Wrong guess.** That the tighter jump thresholds misjudged a slow machine. The daemon's `oscillator_reset` was right.
