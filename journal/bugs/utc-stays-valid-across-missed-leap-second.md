# A UTC offset stayed valid across a leap second that the node missed

- **Found by** the independent test of the clients: `clients/utc_stays_valid_across_missed_leap_second`,
  `clients/chrony_sample_misses_leap_second`.
- **Symptom.** A radio in holdover published 37 as valid after the change to 38. A resumed one sent chronyd a sample that was
  1 s off.
- **Cause.** A report without a flag never aged. The chrony output did not age the record at all.
- **Fix.** In the daemon and in readers, an offset is valid until the first end of June or December that its report did not
  cover. The chrony output uses the readers' function.
- **Test.** `OldRecordIsValidOnlyUntilALeapSecondThatItDoesNotAnnounce`, `ReportExpiresInHoldoverUnlessItAnnouncedTheLeap`,
  `ChronySample.AppliesALeapSecondSinceTheRecord`.
- **Cost.** A holdover across either date ends the chrony output until the next lock.
