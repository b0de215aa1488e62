# `drain` waited for a client that took no time from the node

- **Found by** the independent test of the operator's tools: `operator/drain_waits_for_gnss_client`.
- **Symptom.** On two relays with local references that list each other, the documented restart always timed out.
- **Cause.** A node asked its most promising parent for an active grant even while it followed its local reference.
- **Fix.** Such a node is a standby client of every parent. It still measures one at the full rate.
- **Test.** `ClientRankTest.NodeIsAnActiveClientOnlyWithoutItsReference`.
- **Cost.** A full server may now cancel such a node to admit a client that needs the time.
- **Rejected.** Becoming a standby only of a draining parent: the client counts would stay wrong at all other times.
