# A server denied its clients long after an overload

- **Found by:** an independent test of the serving side.
- **Symptom:** server/slow_readmission_after_shared_core: 500 of 1,500 radios after 30 s on an idle core.
- **Cause:** the limit grew along a cubic from the work completed in the overload, so deeper starvation took longer. The
  CPU default had also gone from 80% to 90% for a benchmark, which [cancels more
  clients](../admission.md#a-default-of-90).
- **Fix:** after 15 s without another overload, the limit doubles each second. Ending it when the thread is idle was
  rejected, because a thread under a CPU quota looks idle too. The default is 80% again.
- **Test:** `LoadMeterTest.LimitReturnsInTwentyFiveSecondsFromAnyStarvation`.
- **Cost:** a ninth of the CPU that grants may use by default. Alternating runs of
  `./run bench capacity defaults --duration-s 2` (`run`) gave 5,875, 5,875 and 6,250 synctree clients for 0.6.0, and
  5,375, 4,875 and 5,750 with all fixes. Standard clients: 3,000, 3,125 and 1,968 against 2,562, 2,312 and 2,875.
