# No lock after a link flap of a ptp4l parent

- **Found by** the independent test of clients: `tester-clients/ptp4l_parent_never_resumes_after_link_flap`.
- **Symptom.** ptp4l was MASTER again and granted each request, but the radio stayed in `no_response` until its restart.
- **Cause.** After FAULTY, ptp4l restarts its service timer only for an interval that it lacks. A starved client repeated its intervals.
- **Fix.** If a third party answers requests but its Announce is 2 s overdue, one request for another Announce interval precedes the regular
  request. It cycles through six intervals, because other clients may hold some. Its grant is ignored, so that it lengthens no lease.
- **Test.** `ServerResumesOnlyAtARequestForAnUnusedInterval`, `LateGrantOfAResumeRequestKeepsTheAnnouncePeriod`.
- **Cost.** One more request every 3 s to such a parent. A ptp4l whose clients hold all six intervals still needs a restart.
