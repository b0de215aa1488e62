# Two kinds of a third party's timestamps were used without a later Announce

- **Found by** reading, as leads of the independent tests. Both were then reproduced in virtual time.
- **Symptom.** After a short pause of the client, a one-step Sync from after a reference loss entered the link. A holdover
  could start from the narrow set of a reply that followed the loss.
- **Cause.** An Announce confirmed every held sample, although the event socket is read first. An epoch's first reply
  counted as confirmed.
- **Fix.** An Announce confirms only what precedes the last Delay_Resp, which shares its socket. A holdover starts only from
  a confirmed set, and otherwise from the whole budget.
- **Tests.** `OneStepSyncIsNotConfirmedByAnAnnounceThatWasQueuedBeforeIt`, `HoldoverDoesNotStartFromAReplyThatNoAnnounceConfirmed`.
- **Cost.** The last Sync before an Announce can wait for the next one.
