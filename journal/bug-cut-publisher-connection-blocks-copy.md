# A cut connection to the publisher blocks a copy until TCP gives up

**Found by** an independent test of the core, by a model (`recovery/cut_publisher_connection_blocks_copy`).

**Symptom.** The network drops the packets of the relay's connection that holds the snapshot. The subscription is `blocked` with "the publisher sends no rows", and had not retried after 40 s.

**Cause.** Keepalives do not apply while data is unacknowledged, and that connection has no `TCP_USER_TIMEOUT`.

**Open.** No fix was built, because it was found too late to test one.

**Test.** That script, as an expected failure.
