# An unreachable parent resets the node's own PHC (open)

- **Found by** the independent test of the PHC fixes: `verify-phc/parent_failure_resets_own_phc`.
- **Symptom.** The next hop stops answering ARP. After 30 s, reads fail until a parent returns. 0.6.0 passes.
- **Cause.** Packets that never reached the driver count as a lost timestamping setting. The daemon repeats
  SIOCSHWTSTAMP, at which some drivers reset the PHC.
- **Fix.** Not attempted.
- **Test.** None.
