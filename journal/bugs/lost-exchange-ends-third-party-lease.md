# At 1 Hz below a third party, one lost exchange ended the lock

- **Found by** a simulation of slow, lossy links.
- **Symptom.** Three `relock` violations in 300 s, at 8% loss.
- **Cause.** The lease lasts 1.75 s, and the client sent nothing beyond its grant of 1 Hz.
- **Fix.** An active client asks for at least 8 Hz of Delay_Resp, and uses the excess only in the last 0.5 s of a reply's lease.
- **Test.** `regressions/lossy-third-party-at-1-hz.toml`.
- **Cost.** A slow client reserves more of a third party's capacity. One that grants less gets no retries.
