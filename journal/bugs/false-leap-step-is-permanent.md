# A false leap second changed the UTC offset permanently

- **Found by** the independent test of the reference fixes: `verify-reference/false_leap_step_is_permanent`. 0.6.0 passes.
- **Symptom.** After a false kernel leap second that was stepped back, or two mislabelled NMEA seconds, a node ignored
  `--utc-offset-s 37`. After a reboot it was locked 1 s off.
- **Cause.** Any 1 s step near a possible leap second counted as confirmed, and later steps were not examined.
- **Fix.** A step back undoes a leap second that tzdata does not list, and a further step restores it. A step that tzdata
  refutes is not confirmed, so a reported offset corrects it.
- **Tests.** `UtcOffset.FalseLeapEndsWhenTheClockStepsBack`, `TrueLeapSurvivesALaterWrongSecond`, `ReportCorrectsAStepThatTheSystemTableRefutes`.
- **Rejected.** Letting the option win over an unannounced step: a true leap second would then put TAI 1 s off.
