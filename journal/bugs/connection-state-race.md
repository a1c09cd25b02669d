# An error on the control connection races with the session's other goroutines

**Finder.** A run of CI, in the scenario "label is used again while the stream is held". The race report was lost.

**Symptom.** The race detector reported the applier. Without it, the process could end with `concurrent map read and map write`, which no `recover` contains.

**Cause.** Package `sqlconn` kept five values in the map `pgconn.PgConn.CustomData`. Each server error added a key, and the next query deleted it. Meanwhile, any goroutine
that opened a connection read the control connection's backend PID from that map. The scenario's `ALTER TYPE ... ADD VALUE` fails on that connection just as a session opens its others.
No release has the key.

**Fix.** The map has one value, a structure, which the login adds.

**Cost.** None.

**Test.** `TestPropertiesAreReadableWhileStatementsFail`, with the race detector. [A more sensitive detector](../decisions/ci-duration.md#a-more-sensitive-race-detector) reproduced the scenario's failure.
