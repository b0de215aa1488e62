# The correction of a wrong clock undid a true leap second

- **Found by** the independent test of the follow-up fixes: `verify-followups/true_leap_is_undone`.
- **Symptom.** After a leap second that tzdata lacks, a node rebooted with its reference 1 s early. When the reference
  was corrected, the node returned to the old UTC offset and was locked 1 s off.
- **Cause.** The fix of `false-leap-step-is-permanent` took every step against the last leap second for its reversal.
- **Fix.** A step undoes a leap second only if the same process saw the leap step, and the steps between them sum to
  zero. After a restart, the step makes the offset unknown, until it is reversed or the new offset is reported.
- **Tests.** `UtcOffset.StepBackAfterARebootMakesTheOffsetUnknown`, `TrueLeapSurvivesAWrongStepInTheSameDirection`.
- **Rejected.** Accepting a report of the old offset in that state: an unchanged `--utc-offset-s` would put TAI 1 s off.
- **Cost.** A node with a fixed `--utc-offset-s` has no lock until the option is updated. A false leap second that is
  stepped back after a restart needs the `.utc` file deleted.
