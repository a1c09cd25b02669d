# An applier kept streaming from a revoked relay

**Found by** an independent test of privileges and secrets, by a model (`guards/applier_keeps_streaming_from_revoked_relay`).

**Symptom.** It applied a row 15 s after the relay's credential was revoked.

**Cause.** Clients read the revocations only in the handshake.

**Fix.** Each client connection repeats that check twice a second, and closes if it fails.

**Test.** `TestClientClosesItsConnectionToARevokedRelay`.

**Cost.** None.
