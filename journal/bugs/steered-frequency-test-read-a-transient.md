# A test read a steered PHC's frequency during its alignment

- **Found by** one failure of `test_reader_reports_the_frequency_of_a_steered_phc_after_holdover` in a full test run.
- **Symptom.** The first locked reading had a `frequency_ppb` of 1,440, against the test's limit of 1,000.
- **Cause.** One more coarse correction of the PHC followed the first lock, although that lock had found it aligned.
- **Fix.** The first lock ends the coarse corrections.
- **Tests.** That test, as in 0.6.0, and `NoCoarseCorrectionFollowsTheFirstLock`.
- **Cost.** Up to 250 ns of the PHC's deviation is removed at the tracking rate, and is in the bound until then.
- **Wrong guess.** The first reading exceeded the limit in 6 of 36 starts of 0.6.0 too, so the test was first blamed, and given a median.
