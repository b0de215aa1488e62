# A client had separate grants on each interface

- **Found by:** an independent test of the serving side.
- **Symptom:** server/duplicate_request_on_two_interfaces (two stamped replies, so a falseticker),
  server/requests_on_other_interface_unanswered (no lock with ECMP) and server/address_limit_per_local_address.
- **Cause:** the grant table compared whole endpoints, with the arrival interface and the local address.
- **Fix:** the interface counts only for a link-local address. Timing messages follow the interface of the last
  Delay_Req. The local address still separates grants, because a client may list two addresses of one server, but not
  the count for `max_clients_per_address`.
- **Test:** `ClientIdentity.CopiesOnTwoInterfacesBelongToOneClient`, `TimingMessagesLeaveOnTheInterfaceOfDelayReq` and
  `AddressLimitCoversAllAddressesOfTheServer`.
- **Cost:** none known.
