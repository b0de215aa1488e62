# A step of 1 s was misjudged after an outage

- **Found by** reading the fixes of `false-leap-step-is-permanent` and `true-leap-is-undone`.
- **Symptom.** With a leap second that tzdata lacks, a step that corrected drift undid a true one. A false one stayed counted
  if it was stepped back unobserved. TAI was then 1 s off.
- **Cause.** The step at midnight stayed the only evidence, however long the clock had been unobserved.
- **Fix.** After 30 minutes without the reference, a step back makes the offset unknown. The `.utc` file keeps the difference
  between the system clock and the monotonic one. If that has changed in an outage, tzdata or a report must confirm the leap
  second.
- **Tests.** `UtcOffset.StepThatMayCorrectDriftDoesNotUndoALeap`,
  `LeapThatMayHaveBeenSteppedBackUnobservedNeedsAnotherWitness`.
- **Cost.** After a true leap second that neither tzdata nor an option confirms, a reboot needs one command: it leaves the
  same inputs as a false one.
