# Peers replaced each other's nonce

- **Found by:** an independent test of the serving side.
- **Symptom:** server/authentication_with_service_address (holdover for good in a ring) and
  server/authentication_with_equal_link_local_addresses.
- **Cause:** an entry had one peer nonce for each source address. A peer has a nonce for each address of this host, and
  a link-local address names a peer only with its interface.
- **Fix:** an entry has one peer nonce for each local address, and the scope is part of this side's nonce.
  `EndpointHash`, and so the stored source keys, and the wire format are unchanged.
- **Rejected:** separate entries for each local address. A client does not know its source address, a 0.6.0 peer would
  then see two nonces in every ring, and a message could be replayed to another address.
- **Test:** `ReplayProtection.PeerUsesTwoAddressesOfOneHost` and `PeersHaveOneLinkLocalAddress`.
- **Cost:** a link-local parent without any interface is now a configuration error, as the manual said.
