# A reload left grantees with their old rank or worker

- **Found by:** an independent test of the serving side.
- **Symptom:** server/relay_networks_reload_keeps_ranks and server/reload_moves_client_to_other_worker.
- **Cause:** the rank was computed only at a request. A change of the parents steers their addresses to another worker,
  while the grants stayed behind.
- **Fix:** `reconfigure` ranks every grantee again, and cancels those whose steering changes, which then ask their new
  worker at once. A worker also stops before its last CANCEL, so that it admits nobody during an exit; that race was
  only read.
- **Test:** `Admission.ReconfigurationAppliesRelayNetworksToGrantees` and
  `NodeRuntimeTest.ClientThatBecomesAParentLeavesItsWorker`.
- **Cost:** one negotiation for a client that becomes a parent, or ceases to be one.
