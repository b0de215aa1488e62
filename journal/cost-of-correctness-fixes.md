# What the fixes after 0.6.0 cost together

Each file in [bugs/](bugs) has its own cost. These are single `simulate` runs on each scenario's seed, e2e8799 against 6aca7ec.
Every promise held in all eight.

| Scenario | Worst error, ns | Bound p99, ns | Locked ratio | All locked, s | Slowest re-lock, s |
|---|---|---|---|---|---|
| carrier, 1% of its radios | 104, 101 | 995, 994 | 1, 1 | 45.7, 46.4 | |
| carrier-failover, likewise | 106, 103 | 1,009, 1,008 | 1, 1 | 45.7, 46.4 | 0.32, 0.32 |
| chain-9 | 347, 347 | 3,783, 3,783 | 1, 1 | 1,243, 1,243 | |
| demo | 120, 120 | 500, 500 | 1, 1 | 16.2, 16.2 | 0.14, 0.14 |

`sweep --count 12000 --seed 2701091` on ad9db48 has no unsafe schedule, and 131 with an avoidable `relock` miss (1.1%; 0.6.0 had 1.0% on
another seed). The generator draws no reload and no PHC reset, so that result says nothing about most of the fixes.

## After the survey's wider margin

e2e8799 against a45b19e on the same seeds (`simulate`), each with its own checker; the later one excuses less. The sweeps are
`--no-operations --count 5000` with seeds 271101 to 271103, and neither has an unsafe schedule. The restarts are
`bench/sweep/chain_restarts.py --first-seed 27200`.

| | Proven or commissioned | Surveyed |
|---|---|---|
| Avoidable `relock` misses of 7,500 schedules | 60, 67 | 101, 127 |
| Avoidable `availability` misses | 14, 14 | 112, 161 |
| chain-9 restarts over 30 s, of 600 | 9, 7 | 40, 44 |
| Avoidable ones | 1, 1 | 4, 6 |
| The slowest, s | 46, 61 | 54, 54 |

So late locks rose by a fifth, where the goal was a tenth of 0.6.0's.

On 6506292, the four scenarios above keep every promise, with a locked ratio of 1. Their p99 bounds are 999, 1,012, 3,787 and 501 ns.
The last first lock of carrier is at 48.8 s, and that of the demo at 19.0 s.
