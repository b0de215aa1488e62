# Unreachable clients stalled a server with one timestamp slot

- **Found by:** an independent test of the serving side.
- **Symptom:** server/unreachable_clients_stall_paced_server: a relay entered holdover and preempted 96 clients.
- **Cause:** a packet that failed, or waited for address resolution, held the slot for 2 ms. That also counted as the
  NIC's throughput.
- **Fix:** a failed send releases its slot. Requests to parents go first, and replies to a client with two slot timeouts
  in a row go last. A wait that contains more than an isolated timeout is not measured.
- **Test:** `TransportTest.FailedSendReleasesItsTimestampSlot`,
  `TransmitPacer.SendsRequestsFirstAndPacketsToUnreachableClientsLast` and
  `UnreachableClientsDoNotLowerTheMeasuredRate`.
- **Cost:** about 25 KiB for a port with a pacer.
