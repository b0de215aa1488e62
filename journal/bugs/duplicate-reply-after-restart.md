# A late copy of a reply to the previous process counted as a new exchange

- **Found by** the sweep, as schedule 7115 of seed 270001, which is within the limits.
- **Symptom.** A relay restarted and was cut off 0.8 s later. After another 2.2 s it published a parent that it could not reach, for 1.3 s.
- **Cause.** A reply is matched by its sequenceId, which starts at one of 512 random values. The link delayed copies by up to 29 s, and
  one for the previous process matched an unanswered request.
- **Fix.** The server cannot receive a request before one whose reply had arrived when that request left. A client ignores a reply
  that claims so against the first reply of the oscillator epoch. The check covers 60 s, so that a backward step
  without a new epoch cannot silence a parent for longer.
- **Tests.** `ParentSession.IgnoresALateReplyToAnEarlierSession` and `regressions/duplicate-reply-after-restart.toml`.
- **Cost.** In a session's first minute, such a step delays the replies by as much as it exceeds the session's age.
- **Not covered.** A copy that arrives before any true reply, one of another epoch, and a third party's Delay_Resp.
  `KnownFailureUsesALateReplyThatPrecedesEveryTrueOne` shows the first.
- **Rejected.** Storing the last sequenceId needs a new checkpoint format, and fails after a reboot.
