# Replies that are 0.6 s late count as lost

Open. Figures are `simulate`.

**Found by.** A [live run](../nation-live.md) with 1 to 2% loss and 0.4 to 0.6 s of delay on some links, in which deep radios had no stable lock for up to 67 s.

**How it showed.** A ladder of eight levels with two relays each, 1.5% loss and `pinned` bursts of 0.4 to 0.6 s at the servers. No bound was false, and `transmit_ratio` stayed 1.

| Bursts, with mean seconds on and off | `locked_ratio`, mean of six seeds | If requests are kept for 1 s |
|---|---|---|
| Downstream at one relay of each level, 1 and 10 (three seeds) | 1 | |
| Downstream at both parents of the radios, 2 and 10 | 0.991 | 1.000 |
| Downstream at every relay, 2 and 8 | 0.910 | 0.918 |
| Both directions at every relay, 2 and 20 | 0.927; 0.877 in 0.7.0 | 0.930 |

In the last case, 2 of 24 seeds have no stable lock for over 30 s. A second parent does help, while it is not late too.

**Cause.** `ExchangeMatcher` keeps 250 ms of requests at the highest rate so far, and at least eight: 0.5 s on a radio, and 1 s on a relay that booted at 128 Hz. A later reply renews no lease. That is the smaller part.
Each late hop also uses its delay of the 1.75 s lease, so two or three of them in a chain end it. A longer lease would break the 2 s of `traceability`.

**Untried fix.** Enlarge the matcher once a reply has missed it. Keeping 1 s everywhere doubles or quadruples a table that each exchange prefetches.

**Test.** `test_radio_keeps_its_lock_while_replies_are_late_within_the_lease`, an expected failure that passes if requests are kept for 1 s.
