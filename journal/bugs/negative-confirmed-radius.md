# The decoder accepted a negative confirmed radius

- **Found by** the packet fuzzer, in one of two runs of the same code.
- **Symptom.** A status item with a negative upper end at byte 140 decoded, but its encoding did not.
- **Cause.** [The confirmed radius](reference-loss-between-renewals.md) shares an interval's bytes, and only the interval's range was checked. No release sends such a value.
- **Fix.** A negative radius reads as 0, which means that none was sent.
- **Test.** The fuzzer's seed tests/fuzz/seeds/packet/negative-confirmed-radius.
