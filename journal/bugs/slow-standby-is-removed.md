# A server removed a slow standby between its requests

- **Found by:** an independent test of the serving side.
- **Symptom:** server/slow_standby_is_removed.
- **Cause:** the client requested 1 Hz but sent once in 10.7 s, and the idle timeout follows the grant.
- **Fix:** it states its true interval to a synctree server, up to 16 s. That works with 0.6.0 servers. A least standby
  rate would have broken the limit on standby traffic.
- **Test:** `GrantClientTest.StatesTheIntervalOfASlowStandbyToASynctreeServer`.
- **Cost:** a failed slow standby keeps its slot for up to 64 s.
