# An applier with two subscriber hosts never starts over a slow link to its relay

**Found by** an independent test of the core, by a model.

**Symptom.** The subscription's `dsn` lists a standby, and the round trip to the relay is 350 ms or more. The subscription stays `disconnected` with "no relay has named the subscriber's primary". It streams at 250 ms, or with one host. Release 0.3.0 does the same.

**Cause.** `sendPrimaryRequest` allowed `primaryRequestTimeout`, 1 s, for a new connection, its TLS handshake and the request.

**Fix.** `requestPrimary` restarts the timeout after the TLS handshake. A relay that is unreachable or paused completes none, and still costs 1 s. One that stops answering between the handshake and the response costs up to 2 s.

**Limit.** The connection and its handshake, two round trips, must still end within 1 s. A longer timeout would let one silent relay delay each session's start and each `wait`.

**Test.** `testbed/bugs/failover/distant_relay_blocks_subscriber_with_standby.sh`.
