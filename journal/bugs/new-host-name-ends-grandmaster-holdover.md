# A new identity ended a grandmaster's holdover

- **Found by** the independent test of the operator's tools: `operator/new_host_name_ends_grandmaster_holdover`.
- **Symptom.** After a change of the host name and a restart in a GNSS outage, it served nothing.
- **Cause.** It recognized its page by the clock identity, which is derived from that name.
- **Fix.** It recognizes a grandmaster's page: no parent, and exactly the oscillator's rate. That also excludes the page of a
  former relay on its local reference, which has the same identity.
- **Test.** `HoldoverContinuesUnderANewIdentityButNotFromThePageOfARadio`.
- **Cost.** None.
