# A relay never streams from a primary with a round trip of about 200 ms

**Found by** an independent test of the core, by a model.

**Symptom.** A standby in another region is promoted. At a round trip of 220 ms or more, the relay stays `stalled` with "context deadline exceeded", and no subscriber receives anything. It works at 160 ms, without TLS and SCRAM, which add round trips. Release 0.3.0 follows that primary at 250 ms.

**Cause.** `inspectPrimary` gives a new connection and all its sequential queries a fixed `inspectionTimeout` of 5 s, and every attempt starts over.

**Fix.** The queries also have the time of 50 round trips, as one ping measures it, and at most 25 s more. The script passes at 250 and 400 ms; 0.3.0 fails at 400 ms.

**Test.** `testbed/bugs/failover/relay_never_follows_distant_primary.sh`.

**Cost.** One round trip for each attempt.
