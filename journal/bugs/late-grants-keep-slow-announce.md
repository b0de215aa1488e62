# Late grants kept a third party's Announce at 1 Hz

- **Found by** the sweep, `--seed 910001` index 226.
- **Symptom.** After a restart under signaling loss and delay, a radio flapped with `stale_chain` for as long as it ran.
- **Cause.** The first requests ask for 1 Hz. Two of their grants arrived after that for 8 Hz, and counted as the server's choice.
  Each overdue Announce then repeated the request for 1 Hz, and its grant postponed the renewal that would have asked for 8 Hz.
- **Fix.** A grant of another rate counts only after a new request. A client that was never denied always asks for its preferred
  rate, and no grant of another rate postpones the renewal.
- **Tests.** `LateGrantsOfTheInitialAnnounceRateDoNotReplaceThePreferredRate`, `RequestsForOverdueAnnouncesDoNotPostponeThePreferredRate`.
- **Cost.** None known.
- **Wrong guess.** A late request had lowered the rate without the client's knowledge. A test showed that this case recovers.
