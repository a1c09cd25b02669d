# Refused connections counted as unanswered, and ended the session

**Found by** repeated runs of a model's reproduction in which readers take all free connections of the subscriber.

**Symptom.** In 1 of 36 runs on two busy cores, the applier closed its connections with "the server has not answered 8 or more attempts to connect". The readers took those too, and replication stopped until they left.

**Cause.** `StartupLimiter` counted the socket of every failed attempt until the server closed it. A backlog opens several writers at once, each with two sockets under `sslmode=prefer`, and a busy server closes them some time after its refusal. The limiter's error has no SQLSTATE, so the executor did not treat it as the refusal of an optional writer.

**Fix.** An attempt that fails with SQLSTATE 53300 is not counted, because its backend exits.

**Wrong guess.** A restart of the session for a changed table. A build that logged restarts showed none at the failure.

**Test.** `TestRefusedConnectionsDoNotLimitAttempts` in `internal/base/sqlconn`, with a server that refuses and keeps its sockets open. `TestUnansweredConnectionsLimitAttempts` is its control.
