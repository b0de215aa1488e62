# The unit never started on a read-only image

- **Found by** the independent test of the packages: `packages/read_only_disk_prevents_first_start`.
- **Symptom.** Status 238 every 3 s, and no time.
- **Cause.** Only systemd created the state directory, at the first start.
- **Fix.** postinst creates it.
- **Test.** `test_installation_uses_existing_accounts_and_creates_the_state_directory`.
- **Cost.** None.
