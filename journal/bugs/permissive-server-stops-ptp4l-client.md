# A permissive server stopped ptp4l 3.1.1

- **Found by:** an independent test of the serving side.
- **Symptom:** server/permissive_server_stops_ptp4l_client: "bad message" for every Sync.
- **Cause:** every message was signed, and that version rejects a Sync with a TLV.
- **Fix:** while permissive, a server signs Sync for a standard client only if that client signs.
- **Test:** `StandardExchange.PermissiveServerSignsSyncOnlyForAClientThatSigns`.
- **Cost:** none known.
