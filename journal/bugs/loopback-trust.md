# A loopback connection bypassed authentication

**Found by** an independent test of privileges and secrets, by a model (`guards/forwarder_gives_access_without_credential`,
`guards/root_applier_trusts_relay_of_other_user`).

**Symptom.** Any local user read the change log through a forwarder that ran as root. An applier that ran as root applied the rows
of any user's relay on that port.

**Cause.** The owner of the peer's socket replaced TLS even where credentials existed, and the client only asked whether the
server would trust it.

**Fix.** With a `credentials_directory`, both sides always use TLS. Without one, a client trusts only its own user and the owner
of the relay's `data_directory`.

**Test.** `TestLoopbackRelayWithCredentialsRefusesItsOwnUserWithoutOne`, `TestClientTrustsOnlyTheOwnerOfTheDataDirectory`.

**Cost.** With a `credentials_directory`, local clients need their credential, and their connections are encrypted.
