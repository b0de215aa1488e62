# `raw_requests` lost every Delay_Req on some interfaces

- **Found by:** independent tests of the serving side and of the operator's procedures.
- **Symptom:** server/raw_requests_on_tunnel_interface and operator/raw_requests_stop_after_interface_returns.
- **Cause:** the UDP socket drops its copies whether or not the ring works. The ring assumed an Ethernet header, and the
  kernel unbinds it when the interface leaves the namespace.
- **Fix:** another link type is refused at the start, and the ring is bound again at each load sample.
- **Test:** `test_raw_requests_are_refused_on_a_tunnel` and `test_raw_requests_resume_when_their_interface_returns`.
- **Cost:** four system calls a second.
