# One client's unread responses blocked the management socket

- **Found by** the independent test of the server: `server/management_unread_responses`.
- **Symptom.** After one client left 278 responses unread, `pmc` got no response and phc2sys no notification.
- **Cause.** The kernel charges each unread Unix datagram to the send buffer of its sender.
- **Fix.** When that buffer is full, the daemon binds a new socket at the path, and answers the old one's queued requests
  from it.
- **Test.** `test_unread_responses_do_not_block_other_clients`.
- **Cost.** Connected clients then get an error and have to connect again, as after a restart.
- **Rejected.** A separate socket for each response: a connected client accepts datagrams only from its peer. A limit for
  each peer: the kernel does not tell the sender which peer holds the datagrams.
- **Failed attempt.** Unlinking the path before the new bind failed a request with `ENOENT` in one of six runs. The new
  socket is now renamed over the old one.
