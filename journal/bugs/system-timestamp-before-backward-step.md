# A system timestamp from before a backward step was converted

- **Found by** the independent test of clients and outputs: `clients/system_timestamp_before_backward_step`.
- **Symptom.** The result was locked and off by the whole step, with a bound of 4 µs.
- **Cause.** A reader knew of no step before its opening, as inside a leap second, and refused only 1.5 s of the
  values that a step repeats.
- **Fix.** The page has the end of the repeated values, and a new reader starts from that and from the page's offset
  of CLOCK_REALTIME. Repeated values are refused for up to a minute.
- **Tests.** The two of `StepDetector`.
- **Cost.** After a backward step, conversions fail for the length of the step, up to that minute.
