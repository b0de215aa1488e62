# The chrony output made a grandmaster its own reference

- **Found by** the independent test of the clients: `clients/chrony_output_makes_grandmaster_its_own_reference`.
- **Symptom.** Class 6 without any reference, for good.
- **Cause.** The samples of a grandmaster with software timestamps are the system clock itself.
- **Fix.** That configuration is refused.
- **Test.** `DaemonConfig.GrandmasterOnTheSystemClockCannotFeedChronyd`.
- **Cost.** Such a file must lose `output.chrony_socket` before an upgrade.
