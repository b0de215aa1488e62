# The bound did not grow between the last renewal and the lease's expiry

- **Found by** the independent test of the core: `core/reference_loss_until_lease_expiry`.
- **Symptom.** After its renewals stopped, a grandmaster was locked 3 µs off with a bound of 150 ns.
- **Cause.** Each tick made a new set of `max_error_ns`, although the last evidence was the renewal.
- **Fix.** A lease has a confirmed part: 1 s for a pulse, because a reference of pulses cannot fail before the next is due,
  and none for `reference renew`. After it, the set grows by `max_steering_ppb`, or by the declared holdover limits if they
  are lower, and its rate covers that steering. A link's limit is a line through two samples, so the wider rate and phase
  cover what steering adds to it. At worst the link's set empties.
- **Test.** `GrandmasterLease.BoundCoversDriftSinceTheLastConfirmation`.
- **Cost.** `reference renew` adds 2 µs for each second since the last call to the grandmaster's own bound, by default.
  Clients keep the narrow set from just after each call. One long lease no longer holds a lock.
- **Measured** in the tests' virtual network, with one radio on a grandmaster and renewals at 1 Hz. Its widest bound is 246 ns
  with a wholly confirmed lease, 260 ns with pulses, and 532 ns with `reference renew`. The grandmaster's
  is 422, 428 and 2,410 ns.
- **Rejected.** Declaring that a lease means health throughout: no feeder can know that. Holding a client's samples until the
  next renewal: a long lease would give no lock at all. Growth from the pulse itself: a healthy grandmaster would exceed a
  budget of 1,500 ns in every second.
