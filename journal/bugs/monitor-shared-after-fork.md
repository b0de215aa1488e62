# Two processes that shared a monitor consumed each other's events

- **Found by** an independent test of the clients (`monitor_after_fork_misses_changes`).
- **Symptom.** A child got 0 to 2 events instead of 40, with no error.
- **Cause.** A fork shares the inotify instance and the timer, which each read drains.
- **Fix.** A shared counter shows that another process has read. The call then fails with `SYNCTREE_ERROR_SHARED_MONITOR`, except
  in the process that opened the monitor. A program that uses it in one process at a time, such as a daemon that detaches, is unaffected.
- **Tests.** `test_inherited_monitor_fails_if_another_process_reads_it`, `test_monitor_passes_to_a_child_and_back`.
- **Cost.** One page of memory for each monitor.
- **Open.** A child that calls only when the descriptor is readable can wait long for that error, so the script still counts too few events
  (`test_inherited_monitor_keeps_an_event_that_another_process_reads`).
- **Rejected, by reasoning.** New descriptors under the old number in the child: an epoll registration from before the fork refers to the old
  ones, so a daemon that detaches would lose every event.
