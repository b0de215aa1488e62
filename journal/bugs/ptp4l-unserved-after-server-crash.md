# ptp4l got nothing for minutes after a crash of its server

- **Found by:** an independent test of third-party clients.
- **Symptom:** clients/ptp4l_unserved_after_server_crash.
- **Cause:** grants existed only in memory, and ptp4l 3.1 asks again only at a renewal or after a CANCEL.
- **Fix:** a file beside the state file lists the standard clients. Once the next process serves, it sends them CANCEL
  at doubling intervals until they return. Grants of 30 s were rejected: they are below the profile's minimum, and
  [lapse](../standard-client-grants.md) at long query intervals.
- **Test:** `test_ptp4l_resumes_after_a_crash_of_the_server`.
- **Cost:** one durable write for each second in which the standard clients change. A client that was admitted within
  about a second of the crash, or 1 ms for each client of the server, is not listed yet.
- **Failed attempt:** the first version ignored synctree clients, so it kept cancelling one that had
  replaced a standard client. `test_capacity_benchmark.py` caught that. Naming the client's clock with a wildcard port
  made ptp4l ignore the CANCEL.
