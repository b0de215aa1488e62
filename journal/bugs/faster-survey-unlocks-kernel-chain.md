# Surveys at 128 Hz unlock a chain with kernel timestamps (open)

`test_chain_stays_locked_with_kernel_timestamps` is an expected failure on surveyed links. It had a floor of 0.08 on `locked_ratio` over 4,200 s.
It now runs for 900 s without that floor, which hides this regression. `simulate`, chain-9 with `timestamping = "kernel"`, 4,200 s:

| | `locked_ratio`, seeds 1 to 4 | `relock` |
|---|---|---|
| 0.7.0 | 0.17, 0.47, 0.18, 0.10 | 16, 5, 9, 11 |
| Relays survey at 128 Hz | 0.04, 0.04, 0.30, 0.02 | 23, 16, 9, 15 |
| The same code with `kMaxRelaySurveyRateHz = 64` | 0.17, 0.28, 0.40, 0.27 | 19, 12, 7, 11 |

No bound is false. The extra rate ends after `kConvergedExchangeCount` exchanges, so 128 Hz ends it after 192 s instead of 384 s.
That may leave a wider margin under bursts; it is not traced, and four seeds are few.

64 Hz is no fix: the cold start of chain-9 then takes 194 to 235 s instead of 150 to 171 s. Ending the extra rate by time instead of by count
is untried. Restore the test's duration and floor with the fix.

## Since then

The test asserts a `locked_ratio` above 0.95 from 500 to 900 s on three seeds. On seeds 1 to 12 that ratio is 0.946 to 1, and two seeds miss `relock` before 400 s, with 30.5 and 36.9 s.
The radio's bound is then at the budget, and each burst takes it over. That remains open: `timing-dependent/surveyed-chain-with-kernel-timestamps`.
