# Random send failures cost all clients their transmit timestamps

- **Found by** the independent test of the server fixes: `verify-server/failed_sends_starve_healthy_radio`. 0.6.0 passes.
- **Symptom.** Under a firewall's rate limit, beside unreachable clients, a healthy client got 0 of 320 Follow_Up messages.
- **Cause.** Each failure restarts the kernel's counter, so the same few identifiers recur. One lost timestamp made its
  identifier ambiguous for as long as it was reused.
- **Fix.** While identifiers collide, the socket returns each stamped frame, and `ReusedIdTable` finds the packet by a hash of
  its payload. The script now counts 320 of 320. The raw frame socket does the same.
- **Tests.** `TransportDeathTest.MatchesTimestampsWhileSendsFailAndOtherTimestampsAreLost`, and
  `IdOfLostTimestampStaysUsableWhileRestartsContinue`, which restores the check of recovery under continued reuse.
- **Cost.** One hash for each stamped packet. A frame that does not end in the payload, as with IPsec, stays ambiguous. With
  `net.core.tstamp_allow_data = 0`, the kernel [reported nothing](frame-reports-lose-all-timestamps.md).
- **Rejected.** The expiry of 0.6.0 gave a wrong timestamp. `SCM_TS_OPT_ID` needs Linux 6.13. Inferring whether the failure
  consumed an identifier fails when the next timestamp is lost.
