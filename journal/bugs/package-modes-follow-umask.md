# The packages' directories followed the builder's umask

- **Found by** the independent test of the packages: `packages/package_modes_follow_umask`.
- **Symptom.** Under umask 027, Prometheus silently loaded no alert rule.
- **Cause.** CMake creates parent directories with the umask.
- **Fix.** `./run` sets umask 022 before it builds packages.
- **Test.** `test_every_user_can_read_the_packaged_files`.
- **Cost.** None.
