# Replies that were 0.6 s late counted as lost

Fixed up to a round trip of about 0.6 s. Figures are `simulate`.

**Found by.** A [live run](../nation-live.md) with 1 to 2% loss and 0.4 to 0.6 s of delay on some links, in which deep radios had no stable lock for up to 67 s.

**How it showed.** A ladder of eight levels with two relays each, 1.5% loss and `pinned` bursts of 0.4 to 0.6 s at the servers. No bound was false, and `transmit_ratio` stayed 1.

| Bursts, with mean seconds on and off | `locked_ratio`, mean of six seeds | If requests are kept for 1 s |
|---|---|---|
| Downstream at one relay of each level, 1 and 10 (three seeds) | 1 | |
| Downstream at both parents of the radios, 2 and 10 | 0.991 | 1.000 |
| Downstream at every relay, 2 and 8 | 0.910 | 0.918 |
| Both directions at every relay, 2 and 20 | 0.927; 0.877 in 0.7.0 | 0.930 |

In the last case, 2 of 24 seeds have no stable lock for over 30 s. A second parent does help, while it is not late too.

**Cause.** `ExchangeMatcher` kept 250 ms of requests at the highest rate so far, and at least eight: 0.5 s on a radio, and 1 s on a relay that booted at 128 Hz. A later reply renewed no lease. That is the smaller part.
Each late hop also uses its delay of the 1.75 s lease, so two or three of them in a chain end it. A longer lease would break the 2 s of `traceability`.

**Fix.** The matcher doubles its array rather than overwrite a request that no later reply has passed, for up to one lease, and shrinks at the next prompt reply. Keeping 1 s everywhere would double or quadruple an array that each exchange prefetches.
That left a loss of 1.4 s at the start of the delay. A new active parent gets ten times a standby's rate, so it looked silent for one round trip, and the radio changed its parent five times. Requests that are younger than the last round trip
now do not count toward a silence, if that took over 250 ms.

The same ladder with six radios, and a delay that lasts 17 s. Each cell has the longest outage in seconds, and the lowest `transmit_ratio`, of three seeds. No run has a violation.

| Delay | Before | The larger array | And the silence |
|---|---|---|---|
| 0.6 s down, at both parents of the radios | 16.1; 0.71 | 1.5; 1 | 0.1; 1 |
| The same, and the grandmaster crashes | 16.1; 0.71 | 1.5; 1 | 0.2; 1 |
| 0.3 s each way | 16.1; 0.71 | 1.5; 1 | 0.1; 1 |
| 0.2 to 0.6 s each way | 15.9; 0.99 | 1.3; 1 | 0.9; 1 |
| 0.5 s each way | 16.1; 0.69 | 2.6; 1 | 2.6; 1 |
| 1.1 s down | 16.1; 0.67 | 7.1; 1 | 7.1; 1 |
| 0.55 s each way, at both relays of level 4 | 16.3; 1.00 | 12.5; 1 | 13.3; 1 |

**Open.** When the delay starts, a radio still leaves its silent parent for the standby, and returns at the first late reply. With a round trip of 1 s, the new edge's lease then comes too late. Staying while the standby's probe is unanswered
would avoid that, but one lost probe would delay a real failover. The longer outages of the last two rows were not traced; their replies have about the 400 ms left at which a node leaves its parent.

**Tests.** `test_radio_keeps_its_lock_while_replies_are_late_within_the_lease`, and `test_radios_keep_their_lock_while_both_parents_are_late`, whose case of 1 s is an expected failure.

**Independent test.** 100 random trees of up to four levels had delays of 0.3 to 2.2 s, constant or reordering, with loss and with duplicates up to 5 s late. Crashes, pauses and partitions fell inside the delay, at 4 to 128 Hz.
None has a violation, and the mean `locked_ratio` rose from 0.962 to 0.973. Two signed runs beside 0.7.0 with delays of 0.3 to 0.6 s passed (`run`).
By reading, a lease still counts from its request's send time, a request accepts one reply, and only the newest request's reply sets the status.
