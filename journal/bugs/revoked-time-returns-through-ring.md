# Revoked time returned through a ring

- **Found by** a sweep that draws more operations.
- **Symptom.** Locked 41 µs off with a bound of 23 µs, 10 s after a correction.
- **Cause.** A restarted relay narrowed its set from a peer that had not heard of the revocation. The peer then widened its checkpoint only by that narrow radius.
- **Fix.** A revoked checkpoint covers the set of each answering source that may narrow the node's set.
- **Test.** `controls/revoked-time-returns-through-ring`.
- **Cost.** If the only source is queued just after a revocation, the bound is as wide as that source's set.
