# Checks after premises and link-only sessions

All on ab5d14e0, in `simulate`.

| Sweep | Result |
|---|---|
| `--count 20000 --seed 880123` | 4 unsafe: indices 6262, 8274, 8928 and 10308, each after a false edit that packets contradicted. Not traced. 0.7.0 had 5 in 60,000 on other seeds, so the rate may have risen, as index 1612 of `parallel-acquisition.md` suggests |
| Its first 4,000, against 0.7.0 | `relock` misses 204 against 191, avoidable 115 against 101. `availability` misses 260 against 273, avoidable 38 against 49. The generators differ: a tenth of the new schedules have a GNSS outage, and some declare stable routes. So the rise is not attributed |
| `--lifecycle dated --count 10000 --seed 880124` | No false bound. Index 1320 ends unlocked; not traced |

## The test suite's time

0.7.0's took 1,777 s on 32 cores. It now takes 14.6 and 16.3 minutes beside other work, but with a warm compiler cache, which is part of the gain.

| Change | Effect |
|---|---|
| Mutants run in parallel | The unit tests' wall time fell from 170 to 73 s |
| Fuzzers run in parallel | 20 s instead of 80 |
| The linters and the later stages' compilers run at idle priority during the system tests | Hides 360 to 665 s of lint and the two builds |
| The package tests start first | They run on one worker, and are still the longest group: 433 s for the virtual machine alone |
| Precompiled system headers | Rejected after one trial on three files: 6 to 23% less. Most of the time instantiates templates of the project's own headers |
