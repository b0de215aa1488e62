# A client of ptp4l 3.1.1 with over 64 clients lost its lock every 1.9 s

- **Found by** an independent test of the sweep's fixes, `ptp4l_with_many_clients_unlocks_radio.py`.
- **Symptom.** Locked for 91.5% of the time, without any fault.
- **Cause.** A regression of [`AnnounceFilter`](duplicate-announce-after-restart.md). After a jump of the counter it waited for an increment
  of 1, but that server has one counter for all clients. A worse class waited too.
- **Fix.** A successor is any forward increment below twice the previous one. A worse quality needs no successor after a jump.
- **Test.** `SharedAnnounceCounterKeepsTheLockAndDelaysNoReferenceLoss`.
- **Cost.** With over 64 clients, a re-lock after a timeout always takes the 1 s of qualification.
