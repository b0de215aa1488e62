# One request caused Sync at the full rate for 300 s

- **Found by:** an independent test of the serving side.
- **Symptom:** server/forged_request_sync_duration: 76,800 packets for one.
- **Cause:** any request for Delay_Resp lifted the 60 s limit, but the idle rule needed a valid grant and waited four of
  its periods, up to 4,096 s.
- **Fix:** Sync is limited after all TLVs are applied, by the Delay_Resp grant that the client then holds. Standard and
  synctree clients share one idle timeout: 10 s until the client is heard again, and at most 64 s.
- **Test:** `Negotiation.NoRequestForDelayRespProlongsSyncAtTheFullRate`.
- **Cost:** a client whose Delay_Req are over 64 s apart, which G.8275.2 does not allow, is idle in between.
