# A deleted control socket never returned

- **Found by** the independent test of the operator's tools: `operator/deleted_control_socket_ends_reference`.
- **Symptom.** After `rm /run/synctree/*`, no renewal reached a leased grandmaster, and its tree stayed in holdover.
- **Cause.** The daemon bound each socket once. The management socket, its subscriber file and the state file's lock had
  the same fault, and an exiting daemon deleted whichever socket was at its path.
- **Fix.** `SocketFile` compares the path with its own inode each second, binds again, and deletes only its own file. Each
  save takes the state file's lock again if its file was replaced. If the unit's whole runtime directory is deleted, the
  daemon exits with status 1, because only systemd can create it.
- **Tests.** In `test_daemon_files.py`: `test_sockets_return_after_their_directory_is_emptied` and the three after it.
- **Cost.** One wake-up and two system calls a second for each socket. A 2 s lease can lapse once before the socket returns.
- **Rejected.** Exiting whenever the socket cannot be bound: with a foreign file at the path, the restart would fail too.
