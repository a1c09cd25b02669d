# A pool of 6 connections blocked the applier under two-phase load

**Found by** an independent test of the commands, by a model.

**Symptom.** Through PgBouncer with the documented pool of 6, the session ended every 6 s with `connection_pool`.

**Cause.** The scheduler requests a second writer for PREPAREs. With the session's 4 other connections and the spare one for commands, that needs 7.

**Fix.** If the limit of writers cannot be lowered, a further worker that finds the pool exhausted counts as refused until the session ends. Worker 0 runs its transactions.

**Test.** `prepared/pool_of_six_stalls_under_prepared_load.sh`.

**Cost.** Each session that requests the second writer from such a pool pauses once, for the 5 s of that connection's timeout.
