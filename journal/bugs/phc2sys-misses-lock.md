# phc2sys missed a lock, and followed a reset PHC

- **Found by** the independent test of the clients: `phc2sys_misses_lock_permanently` and `phc2sys_follows_reset_phc`.
- **Symptom.** After a restart, 1 or 2 of 20 phc2sys processes never steered again. After a PHC reset, phc2sys took samples that were 37 s off for 44 ms.
- **Cause.** Only a timer of 100 ms notified subscribers, so a response could have a state first. phc2sys stores that state
  without acting on it, and then ignores the notification.
- **Fix.** Subscribers are notified before each response, from the same status, and after each event of the node.
- **Tests.** `test_subscriber_is_notified_of_a_state_before_a_response_has_it` and `test_notification_of_a_phc_reset_does_not_wait_for_a_poll`.
- **Cost.** One more status read for each event, with a management socket.
- **Limit.** phc2sys can take a sample before the daemon's next check of the PHC.
