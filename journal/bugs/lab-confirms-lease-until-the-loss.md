# The lab confirmed each lease until the next scheduled loss

- **Found by** a review of the reference fixes.
- **Symptom.** A grandmaster in the lab knew for up to 5 s ahead that its reference would stay, so no lab figure included the
  cost of an unconfirmed lease.
- **Fix.** `simulate` and `run` renew at each pulse, and confirm until the next one is due.
- **Test.** `regressions/reference-loss-during-pause` has a third grandmaster, whose 2 s lease outlasts its pause.
- **Failed attempt.** Pulses at whole seconds. A drift then began between two pulses, which a servo that acts only on pulses
  cannot cause, and a pause of 0.7 s around it gave an error of 615 ns with a bound of 72 ns. That was a bug of the node: see `drift-between-pulses`.
- **Cost.** `bound_p99_ns` in `simulate`, seeds 1 to 3:

| Scenario | Before | After |
|---|---|---|
| `carrier --set radio_scale=0.01` | 995, 997, 992 | 994, 995, 991 |
| `chain-9` | 3,783, 4,001, 3,817 | 3,783, 4,003, 3,817 |
