# Centering follows a set that grows faster than the clock may slew (open)

- **Found by** the accuracy benchmark's G.8261 scenarios, whose worst errors rose from 0.7.0's 199 to 515 ns to 711 to 835 ns.
- **Symptom.** In case 12 with FIFO switches and the default budget, seed 1, the error goes from 94 ns to -560 ns. The bound stays within 1,500 ns for under 1 s longer, and the clock is off its estimate for 42 s. The bound is true throughout.
- **Cause.** `center_for_transmission` asks whether the bound at the *target* is within the limit. A locked clock slews by at most 38 ppb, and that set's end grew by 37 to 45 ns/s.
  So the clock never reaches the target, and follows it for 18 s while the radio is off the air.
- **Test.** `test_centering_stops_once_the_bound_cannot_return_to_the_transmit_limit`, an expected failure: 437 ns in place of 4, for about 1 s of transmission.
- **Possible fix, not built.** End the move while the published bound is over the limit and still grows at the highest slew. That needs hysteresis, because the next unqueued packet can make the move useful.

## What centering gains and costs

`simulate`, seeds 1 to 3, the default budget, no violation. "Off" is this release with `may_center` false. `transmit_ratio` is the mean, and the error the worst.
`usable_ratio` equals it to three digits, except in FIFO case 12: 0.003, 0.003 and 0.005.

| Switches | Case | 0.7.0 | Off | This release |
|---|---|---|---|---|
| Priority, OCXO: `scenarios/g8261` | 12 | 0.325; 347 ns | 0.650; 493 ns | 0.960; 1,227 ns |
| | 13 | 0.649; 1,401 ns | 0.774; 836 ns | 0.981; 1,165 ns |
| | 14 | 0.942; 565 ns | 0.976; 1,056 ns | 0.999; 1,154 ns |
| FIFO, TCXO: the benchmark's, 4,200 s | 12 | 0.001; 199 ns | 0.003; 226 ns | 0.003; 589 ns |
| | 13 | 0.537; 565 ns | 0.546; 697 ns | 0.561; 813 ns |
| | 14 | 0.734; 505 ns | 0.768; 476 ns | 0.813; 879 ns |

With the benchmark's budget of 1 ms, the worst errors are 199, 515 and 505 ns in 0.7.0, 213, 455 and 395 ns without centering, and 711, 808 and 835 ns with it.

Seven of the FIFO runs have 22 moves of over 200 ns, which last 942 s together and gain 198 s within the limit. Six gain nothing. Adaptive rates make the packets of two such runs differ, so these counts are approximate.
