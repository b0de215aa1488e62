# A test read a steered PHC's frequency during its alignment

- **Found by** one failure of `test_reader_reports_the_frequency_of_a_steered_phc_after_holdover` in a full test run.
- **Symptom.** The first locked reading had a `frequency_ppb` of 1,440, against the test's limit of 1,000.
- **Cause.** The test was wrong. The PHC's last coarse correction lasts into the first lock, and the reading includes it, as it
  must. The first reading exceeded the limit in 7 of 36 starts, and in 6 of 36 with 0.6.0.
- **Fix and test.** The test takes the median magnitude of 21 readings over 2 s, with a limit of 100 ppb. A rate against the
  raw oscillator would be 4,000 ppb.
- **Cost.** None.
