# An existing group failed the installation

- **Found by** the independent test of the packages: `packages/existing_group_fails_installation`.
- **Symptom.** After `groupadd synctree-readers`, the package stayed half-configured.
- **Cause.** `addgroup --system` refuses an ordinary group. The user and group `synctree` had the same fault.
- **Fix.** postinst creates only the accounts that are missing.
- **Test.** `test_installation_uses_existing_accounts_and_creates_the_state_directory`.
- **Cost.** None.
