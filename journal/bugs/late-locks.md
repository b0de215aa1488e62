# A lock can take over 30 s (open)

- **Found by** independent simulation and the sweeps: `scenarios/restarts-in-queue` and `scenarios/chain-at-1-hz`.
- **Symptom.** On 0.6.0, 47 schedules of `sweep --count 4000 --seed 910001 --links proven` have an avoidable miss. Of 600 restarts
  in chain-9, 4 are late on commissioned links and 42 on surveyed ones. With kernel timestamps, the surveyed chain is mostly unlocked.
- **Cause.** Several. Six trial changes together left 33 of those 4,000 failing, but raised the unsafe schedules of
  `sweep --broken-limits --seed 910002 --count 1500` from 193 to 201.
- **Fix.** Not attempted beyond that trial.
- **Test.** Both scenarios are in scenarios/known-failures/, and tests/system/test_chain_accuracy.py has the chain's expected failures.
