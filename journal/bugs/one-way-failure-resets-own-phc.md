# A one-way failure makes a node reset its own PHC (open)

- **Found by** the independent test of the follow-up fixes: `verify-followups/one_way_failure_resets_own_phc`.
- **Symptom.** A relay's next hop stops answering ARP, but still forwards a client's requests. On a driver that resets
  its PHC at SIOCSHWTSTAMP, reads fail after 2 s of holdover. No read exceeds its bound.
- **Cause.** Packets that wait for ARP get no transmit timestamp. While event messages arrive, the daemon takes that
  for a lost timestamping setting, and repeats the request every 16 s.
- **Fix.** None. The counters are the same in both cases, so a fix needs evidence that a packet reached the driver.
- **Rejected.** Repeating the request only for missing receive timestamps: a node whose driver loses only the transmit
  setting would never lock again.
- **Test.** `test_one_way_failure_does_not_repeat_the_timestamping_request`, a strict expected failure.
