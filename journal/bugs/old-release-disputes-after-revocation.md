# Nodes of 0.6.0 report a dispute after a harmless revocation (open)

- **Found by** an independent test of mixed releases, and repeated by `mixed_release_disputes`.
- **Symptom.** A grandmaster's `max_error_ns` was widened, and 5 s later it or its relay stopped for 4 s. Each 0.6.0 node below the silent one logged
  `dispute_started`. So did the new client of a 0.6.0 relay, also at its own restart. Every dispute ended by itself.
  Restarts and upgrades without an edit raised none.
- **Cause.** 0.6.0 knows no revocation, so a parent sends it a followed set, which makes it cover the wider time. It takes any cover without a current
  source for an open contradiction. As a relay, it passes that cover on as it would a real one.
- **Why it stays.** Without the followed set, 0.6.0 clients keep a false bound. A new client cannot tell the two covers apart, and ignoring both would
  hide real disputes.
- **Test.** None. The decision is made by the code of 0.6.0, which the tests do not have, and the new client's reaction to its packets is correct.
