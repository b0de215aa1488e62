# A one-way failure made a node reset its own PHC

- **Found by** the independent test of the follow-up fixes: `verify-followups/one_way_failure_resets_own_phc`.
- **Symptom.** A relay's next hop stops answering ARP, but still forwards a client's requests. On a driver that resets
  its PHC at SIOCSHWTSTAMP, reads fail after 2 s of holdover. No read exceeds its bound.
- **Cause.** Packets that wait for ARP get no transmit timestamp. While event messages arrive, the daemon takes that
  for a lost timestamping setting, and repeats the request every 16 s.
- **Fix.** Missing transmit timestamps count only if the kernel has reported a packet that the driver sent without one.
  The sockets already requested that report, to measure the timestamp slots.
- **Rejected.** Repeating the request only for missing receive timestamps: a node whose driver loses only the transmit
  setting would never lock again.
- **Tests.** `test_one_way_failure_does_not_repeat_the_timestamping_request`, `test_lost_transmit_timestamping_is_enabled`.
- **Cost.** A driver without software transmit timestamps gives no such report. Its setting is restored only if receive
  timestamps are missing too, or if it reports the setting as off.
