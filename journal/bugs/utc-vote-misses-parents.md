# A minority's UTC offset was published as valid

- **Found by** the independent test of the clients: `clients/partition_validates_minority_utc_offset`,
  `clients/relay_ignores_utc_majority`.
- **Symptom.** A radio held over with its outvoted parent's offset. A relay ignored two relays of another grandmaster.
- **Cause.** Parents time out one by one, so the last one voted alone. Deeper parents had no vote.
- **Fix.** A silent parent votes until the active one has answered for 10 s more. Deeper parents of another grandmaster
  can make the offset invalid.
- **Test.** `UtcMinority.*`.
- **Cost.** While two grandmasters disagree, relays that see both have no valid offset.
- **Rejected.** A full vote for deeper parents: relays that list each other would hold an old offset, or withhold a leap
  flag, against all grandmasters.
