# The full-size live run no longer fitted 32 cores

- **Found by:** `synctree-lab run scenarios/carrier.toml`, after the fixes that followed 0.6.0.
- **Symptom:** the machine saturated, a quarter of the radios lost lock, and the run was void. 0.6.0 needed about
  23 cores. Alternate runs on an idle machine at `radio_scale=0.5`, with equal packet rates, showed 27% more CPU time:

  | Version | `radio_cores` | `server_cores` |
  |---|---|---|
  | 0.6.0 (e2e8799) | 6.3 | 4.8 |
  | c4550bc | 7.7 | 6.4 |

- **Cause in servers:** since [the fix of the Sync rate](poll-interval-limits-sync-rate.md), every timeout woke a server
  after 4 ms. A dithered reply or a parent's reply is pending after most polls, so the lab's longer `poll_interval_ms`
  saved few wake-ups. At an interval of 4 ms, both versions' servers cost the same (0.827 and 0.832 cores for the first
  two levels of carrier).
- **Fix:**
  - A relay or worker wakes early only for its schedule: ticks, replacements of requests, and its clients' deadlines.
    Work on received packets waits for the next poll, as in 0.6.0. Nothing changes at the default interval.
  - `CheckpointFile::store_record` no longer initializes a buffer of 29 KB to write 3 KB.
  - `PageWriter::update_offset` no longer stores an unchanged `realtime_offset`, which cost two full barriers per check.
- **Test:** `TransportTest.KeepsALongPollIntervalWithAPendingReply`. The other two changes affect only speed.
- **Costs that stay:** radios make as many socket calls as in 0.6.0 (`strace -c`). A profile of 1,336 hosted radios
  before this fix had 19,966 samples against 15,327. Approximate shares of the difference:

  | Share | Work | Reason |
  |---|---|---|
  | 35% | Three oscillator checks per exchange, not one | A jump can fall between the start of a poll and each read of timestamps |
  | 10% | The checksum of a larger checkpoint, and an `open` and `close` per store | A restart needs the sources' evidence, and the file can be deleted or replaced |
  | 2% | The hash of each event packet | A later send can fail and make its timestamp identifier ambiguous |
  | The rest | Spread over the sources' new rules and unchanged code | Probably cache misses from the larger state. No hardware counters were available |

- **Not attempted:** merging the check at the start of a poll with that of the first timestamps. It would save an
  estimated 2 to 3% of a radio's time, but move the repair of a PHC's adjustment after `prepare_conversion`.
- **Result:** the same three alternate runs on b722eca gave medians of 7.8 `radio_cores` and 5.7 `server_cores`, against 6.3 and 4.8.
  So 22% remain, and the radios' two changes gained nothing measurable. On the host of the first symptom, 0.6.0's full-size runs
  were void too, with locked ratios of 0.89 to 0.99 against 0.69 to 0.79. No full-size run has followed the fix.
- **Full size, on 273240e** and a quiet host, three alternate runs each against 0.6.0, none void and none with a violation:

  | Run | Cores, 0.6.0 | Cores, 273240e | CPU time | `max_relock_s`, 0.6.0 | `max_relock_s`, 273240e |
  |---|---|---|---|---|---|
  | carrier, 90 s | 21.2 to 21.5 | 24.9 to 25.5 | +16% | | |
  | carrier-failover | 21.3 to 22.7 | 25.3 to 27.1 | +18% | 0.34, 0.35, 2.59 | 0.34, 1.90, 2.69 |

  On d90c4bb and a contended host, two of three runs of carrier were void, and none of 0.6.0's.
