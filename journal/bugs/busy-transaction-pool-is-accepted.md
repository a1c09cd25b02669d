# A busy pooler in transaction mode was accepted

**Found by** an independent test of clients, by a model (`clients/busy_transaction_pool_is_accepted`, and for the publisher `clients/check_changes_settings_of_publisher_pool`).

**Symptom.** The subscriber's `dsn` named the application's PgBouncer in transaction mode. The applier's `session_replication_role = replica` stayed
on shared backends, and the application committed rows that violate its foreign key, also after the applier had exited.

**Cause.** The test accepted a pool if a second connection got another backend than the first. That is usual in a pool with other clients, or with `server_round_robin`.

**Fix.** Two connections sample their backends in 32 rounds, and any change of the pairing refuses the pool. The applier's test at each session uses the same function.
This is sampling, not a proof: PgBouncer tells its mode only on its console. `LISTEN` would be a proof, but leaves state on a shared backend and fails on a standby.
A pool whose mode is changed under a running process still receives its settings.

**Test.** That script, with a busy pool and with `server_round_robin`. Both failed before the fix.

**Cost.** Behind a pooler, 96 short queries at a process's first connection and at each session of an applier. No round begins after a second.
