# Failed sends mismatched or discarded transmit timestamps

- **Found by:** an independent test of the serving side.
- **Symptom:** server/route_removal_desynchronizes_timestamps, server/late_timestamp_matches_wrong_packet (501 ms early)
  and server/failed_sends_discard_other_timestamps (11% of the Follow_Up messages).
- **Cause:** a route probe guessed whether a failed send had consumed an identifier, and the route could change in
  between. Every other failure restarted the counter, so often that an ambiguous identifier had to be released before
  its last packet had expired.
- **Fix:** every failure of a stamped packet restarts the counter and reads the error queue, and the probe is gone.
  After two failures in a row, a destination gets unstamped packets until one is sent, so restarts are rare. An
  ambiguous identifier now expires 4 s after its last use. `SCM_TS_OPT_ID` would be exact, but needs Linux 6.13.
- **Test:** `TransportTest.MatchesTimestampsBesideSendsOnADeletedInterface`,
  `StampsNoPacketToAFailedDestinationUntilOneIsSent` and
  `TransmitTimestampTable.ReusesIdOfLostTimestampOnlyAfterTimeout`. Only the script shows the race with the probe.
- **Cost:** the first packet after an outage has no timestamp. While sends fail at random and timestamps are lost too,
  more identifiers are ambiguous than before (by analysis).
- **Failed attempt:** acting on the first failure cost a timestamp after each transient one, which an existing test
  caught.
- **Fixed [later](failed-sends-starve-healthy-radio.md):** with an output rule that drops a tenth of the packets to 250 clients at random, 150 others get 100% of their
  Follow_Up messages (0.6.0: 68%). If a full queue also loses timestamps, they get 24% (0.6.0: 19%), because a lost
  timestamp disables its identifier for as long as restarts reuse it (`run`, once each).
