# An unreachable next hop made a node reset its own PHC

- **Found by** the independent test of the PHC fixes: `verify-phc/parent_failure_resets_own_phc`.
- **Symptom.** On a driver that resets its PHC at SIOCSHWTSTAMP, holdover ended 30 s after the next hop stopped
  answering ARP.
- **Cause.** The fix of `timestamping-stays-disabled` took missing transmit timestamps for a lost setting, but packets
  that wait for ARP never reach the driver.
- **Fix.** They cause a repeated request only while event messages arrive.
- **Test.** `test_timestamping_request_is_not_repeated_without_received_messages`.
- **Cost.** A setting that is silently lost during an outage is restored only after a peer returns.
