# A dispute outlasts the repair beside an asymmetric link (open)

- **Found by** an independent test of 7bbdc0b (`dispute_outlasts_repair_on_asymmetric_link`). It is older than that commit.
- **Symptom.** The active grandmaster drifts about 400 ns beyond its limit and returns. A minute later, 5 of 20 radios were still `disputed`, with a true
  bound of 530 to 810 ns instead of 200. Their standby's asymmetry was 10 ns inside `max_asymmetry_ns`. Correcting `delay_asymmetry_ns` ended it in 3 of 3.
- **Cause, by reading.** `update_disagreement` keeps a disagreement while the standby's set contains the midpoint of the stored offset. An off-centre set contains it after the repair too.
- **Fix.** None was attempted.
- **Test.** `SourceBankTest.KnownFailureDisagreementOutlastsARepairBesideAnAsymmetricLink`.
