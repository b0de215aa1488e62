# With `tstamp_allow_data = 0`, send failures ended all transmit timestamps

- **Found by** the independent test of the link fixes: `verify-links/frame_reports_lose_all_timestamps`.
- **Symptom.** Beside unreachable clients and failing sends, a healthy radio was locked for 19% and 39% of the time.
- **Cause.** [Matching by frame](failed-sends-starve-healthy-radio.md) clears `OPT_TSONLY`. With that setting, the kernel
  then withholds every timestamp, and the lost ones kept the frame requests on.
- **Fix.** A socket that needs frames reads the setting once a second, and requests none while it is 0. The radio is locked
  for 100% of the time (`run`, three times).
- **Test.** `FrameReportDeathTest.UniqueIdsKeepTheirTimestampsIfTheKernelWithholdsFrames`.
- **Cost.** With that setting, a daemon that has CAP_NET_RAW but no `raw_frames` requests no frames either.
- **Second fix.** Without frames, a reused identifier stayed ambiguous: a standard client got 236, 0 and 38 of 240 Follow_Up.
  After a failure, the socket now sends itself an empty datagram with `SOF_TIMESTAMPING_TX_SCHED`. Its report gives the counter, so no
  identifier is reused. That costs one loopback packet for each failure. Tests: `FailedSendReusesNoIdIfTheKernelWithholdsFrames` and
  `FailedReplyReusesNoIdOnASocketThatIsBoundToAnInterface`. IPsec and kernels before 6.13 were not tested.
- **Limit.** If a firewall also blocks that datagram, the counter restarts as before.
  A kernel that has one setting for all namespaces hides it from a daemon in a container.
- **Failed attempt.** The first test passed without the fix, because all its packets left in one batch, before the collision
  was recorded. The test's capabilities were wrongly suspected.
