# Authentication hid a duplicate clock identity

- **Found by:** an independent test of the serving side.
- **Symptom:** server/authentication_hides_duplicate_identity: no service and no alarm.
- **Cause:** a message with the receiver's identity is dropped as reflected, before it reaches the lists that the alarm
  reads.
- **Fix:** it is still dropped, but raises the alarm if it is authentic and has a foreign nonce. Serving such a peer was
  rejected: a node could be made to answer its own challenge through two addresses.
- **Test:** `test_authenticated_client_with_the_identity_of_its_parent_is_named`.
- **Cost:** a reflected message of an earlier process raises the alarm for 10 s.
