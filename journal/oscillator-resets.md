# Oscillator resets

## Problem

igb sets its PHC to system time when the link flaps. Release 0.4.0 compared the PHC with
`CLOCK_MONOTONIC` and called only a jump over 2 s a reset, so a jump of 400 ms read as locked and took
an hour to slew away. The simulator had no such check, and a suspend moved neither clock.

## Options

| Question | Choice | Rejected, by analysis |
|---|---|---|
| The clock to compare with | `CLOCK_MONOTONIC_RAW` plus suspended time | `CLOCK_MONOTONIC`: a host that slews it by 10% moves it 6 ms between two checks. The link state: a reader cannot see it, and drivers also reset for other reasons |
| The tolerance | 0.5 ms plus 200 ppm of the age, so a lock of 1.75 s is never 1 ms off | A tighter one: the host's crystal has no declared limits |
| After a reset | A new epoch, and reads fail until it locks | Carrying the time across on the host clock: the bound would rest on that crystal. Free-running reads: a reader that had bounded time would get arbitrary time |
| Where the state is | Unused bytes of the page's device path | A longer page: an existing one would have to be replaced |
| Another time namespace | Its offsets are part of the oscillator's identity | Its inode number, which the kernel reuses |

## Cost of a read

`reader_benchmark`, one run each on a shared 32-core VM, in ns. The clock read itself is 30 to 36 of them.

| Version | Software timestamps | The PHC's check, on `CLOCK_REALTIME` |
|---|---|---|
| 0.4.0 | 59 | 50 |
| Every read measures the offset | 147 | 254 |
| Two coarse clock reads first exclude a suspend (chosen) | 73 | 214, unchanged code |

A PHC keeps the full measurement. One host clock read after the PHC's would be cheaper, but a preemption
between the two can hide a forward jump.

## Measurements

`simulate` of `scenarios/nic-failover.toml` with 1,000 random schedules: one to four resets of 10 ms to
100 s, and up to three crashes or pauses. No run violated `bound`, `accuracy`, `slew` or `monotonic`, and
the slowest re-lock took 7.5 s. In two, a radio's first lock named the wrong grandmaster for under 0.2 s.
In `run` with the igb profile, seeds 2 to 4, it took 2.0 to 3.9 s, and 6.3 to 6.9 s with `steer_phc`.

## What failed

- 54 of those schedules first failed falsely. The simulator gave the checker each record when it was
  published, and after a backward jump the checker activated it later, when no reader could get it.
  Records now reach the checker with the first read that follows them, as in `run`.
- A jump of 1 ms under a daemon that has been stopped for 2.5 s is within the tolerance. The page is
  then in holdover with a false bound, as after any silent oscillator fault.
