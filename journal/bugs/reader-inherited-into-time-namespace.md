# A reader that a child inherited into another time namespace gave wrong time

- **Found by** an independent test of the clients (`reader_after_fork_into_time_namespace`).
- **Symptom.** With software timestamps, a read was locked and 1 s off after `unshare(CLONE_NEWTIME)` and a fork.
- **Cause.** Only `synctree_open` checked the namespace. A read saw another realtime offset than the page's, but then tested only for a suspend.
- **Fix.** A read that sees another realtime offset compares its namespace with that at the open, and fails with
  `SYNCTREE_ERROR_TIME_NAMESPACE`. Without /proc, it compares the process id.
- **Rejected.** /proc/self/timens_offsets describes the namespace of future children, so the parent would fail too.
- **A regression.** An independent test of the fix (`reader_without_proc_fails_after_step`): a program that lost /proc after the open, by `chroot`
  or the exit of its main thread, compared a process id with an inode, and failed every read after a step. Both ids are now kept.
  So a `setns` after `chroot` goes unnoticed, by reading.
- **Tests.** `test_inherited_reader_checks_the_time_namespace`, `test_reader_without_proc_accepts_a_realtime_step`.
- **Cost.** One `stat` for each read between a step of CLOCK_REALTIME and the daemon's next update. In that time, reads fail
  in a new namespace with equal offsets, and in a child without /proc.
