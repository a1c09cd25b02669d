# Prepared DDL blocked the upgrade from 0.2.0

**Found by** an independent test of the commands, by a model (`operator/upgrade_blocked_by_prepared_ddl`).

**Symptom.** The migration timed out on a lock of a transaction that only the applier can end.

**Cause.** It creates an index on a table that prepared DDL writes.

**Fix.** That migration is optional, and is repeated at each start until it succeeds.

**Test.** The script, which runs release 0.2.0.

**Cost.** None.
