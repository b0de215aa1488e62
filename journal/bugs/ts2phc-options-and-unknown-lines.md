# The feeder trusted ts2phc options and lines that it did not understand

- **Found by** a field test of 0.7.0 with linuxptp 4.4.
- **Cause.** The parser discarded every `config item` line and every line that ended in `holdover`, and only printed unknown ones.

| Symptom | Mechanism | Fix |
|---|---|---|
| Locked 1 s ahead, bound under 500 ns | `ts2phc.nmea_delay` above the apparent delay of RMC | The feeder computes the second from the phase and repeats ts2phc's rounding. A pulse counts only if both agree, with a margin of 5 ms |
| 24 µs off at a bound of 300 ns | `ts2phc.holdover` steers by pulses without a fix | Each such offset goes to the daemon with the loss |
| No lock with RMC at 5 Hz | ts2phc reads `.80` as 80 ms | The phase is corrected from the logged sentence. 4.4 then locks; earlier versions really take the wrong second, and get a message |
| No lock with both edges | 4.4 skips only an edge that follows RMC | A free-running PHC uses the first edge alone. A steered one is refused with a message |

- **The kind.** Each option that linuxptp 3.1.1 to 4.4 and its later sources read was classified. An unknown one must be 0 or empty.
  An unknown line revokes the lease, and counts as an offset of 1 ms.
- **Found on the way.** The holdover bound assumes a PI servo with gains of at most 1, and nothing checked that. Nor did anything
  check `free_running 1` on a radio, or `-s nmea`.
- **Rejected.** Refusing every unknown option: each release of linuxptp adds some that are off by default.
  Correcting the second on a radio: `nmea_delay` may rightly declare an RMC that is over 1 s late, and the log cannot tell.
  Refusing other servos everywhere: without `holdover_budget_ns`, the bound does not rest on the servo.
- **Wrong guess.** The errors of a failed start were unknown lines at first, so a mistake in `ts2phc.conf` ruined a holdover.
- **Open.** A feeder that joins a running ts2phc has not seen its options, so without NTP it accepts the wrong second of `ts2phc.nmea_delay`.
  The offsets now show it whether ts2phc steers. Refusing such a log, outright or unless NTP confirms it, was built and withdrawn: it ends the lock
  of every installation that filters the log or restarts the feeder alone, which 0.7.0 allows. The packaged unit starts both together.
- **Tests.** `tests/feeder/ts2phc_parser_test.cpp`.
