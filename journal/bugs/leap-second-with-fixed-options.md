# A leap second put nodes on the system clock 1 s off

- **Found by** the independent test of the feeders: `field/leap_second_with_gpsd_feeder`, `field/leap_second_applied_late`;
  and that of the clients: `clients/first_lease_after_leap_second`.
- **Symptom.** With the documented options, every grandmaster was at class 6 and 1 s off from 11 s after midnight.
- **Cause.** The fixed option replaced the counted offset. Only an exact step between two leases counted, and the tables were
  read only at the start.
- **Fix.** One tracker serves grandmasters and local references. It takes a leap second from a step, an announcement or
  tzdata, and then ignores the old offset and the old flag. An announced one that the clock does not show makes the offset
  unknown, which gives no lease.
- **Test.** `Leap/UtcOffset.*`, for both signs.
- **Cost.** A node on the system clock that starts within 3.5 s of a possible leap second waits until after it.
- **Rejected.** Applying an announcement by date alone: a flag that nobody removed would move TAI. Dropping the pulses near
  midnight: all grandmasters would lose their lease together.
