# A refusal by the system clock outlasted its cause

- **Found by** the independent test of the follow-up fixes: `verify-followups/system_clock_refusal_is_latched`.
- **Symptom.** No lock after a wrong NTP service was stopped and the clock was set, or after a wrong `--utc-offset-s` was removed.
- **Cause.** The fix of `changed-second-steps-grandmaster` kept a refusal until a synchronized system clock replaced it.
- **Fix.** It also ends when the system clock agrees, synchronized or not, and when the option is removed. Neither confirms the second.
- **Test.** `test_refusal_by_the_system_clock_ends_with_its_cause`.
- **Cost.** A system clock that loses NTP and drifts to within 0.5 s of a wrong receiver ends the refusal. The node then is one without NTP.
- **Rejected.** A timeout, or a reset whenever the UTC offset is not valid: a wrong receiver would lock with no input corrected.
