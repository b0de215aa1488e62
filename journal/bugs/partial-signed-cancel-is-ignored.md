# A signed CANCEL of only Sync or Announce was acknowledged but ignored

- **Found by** reading [the fix for a recorded CANCEL](recorded-cancel-works-after-restart.md). Unit tests reproduced it.
- **Symptom.** A third-party client that kept sending Delay_Req got the cancelled messages until their grant expired.
- **Cause.** Every Delay_Req cleared the whole `deferred_cancel_mask`, although it shows only that the client needs Delay_Resp.
- **Fix.** A Delay_Req voids only a CANCEL that includes Delay_Resp. Implicit grants are not renewed while a CANCEL waits,
  because each renewal would postpone it. A client that keeps Sync or Delay_Resp gets no implicit grants, so it is notified.
- **Tests.** `PartialCancel.*`, which also check that a new request restores the messages.
- **Cost.** A recorded partial CANCEL that the thread has not seen stops those messages until the notified client requests again.
- **Rejected.** Clearing only the bit of Delay_Resp: a recorded full CANCEL would then end Sync and Announce.
