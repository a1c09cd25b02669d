# VACUUM FULL deadlocked with a prepared transaction

**Found by** independent tests of the applier and of histories, by models (`applier/catalog_vacuum_deadlocks_with_prepared`, `applier/positions_vacuum_deadlocks_with_prepared`, `history/vacuum_full_of_catalog_locks_out_subscriber`, `history/vacuum_full_of_positions_deadlocks`).

**Symptom.** The verdict was never applied, and with a catalog the database accepted no connection.

**Cause.** The guard read catalogs, and the wait for a batch read `pgfanout.positions`, in the transaction that was then prepared with those locks.

**Fix.** These reads, and those of executors and of TRUNCATE, run in subtransactions that are rolled back. Replicated DDL and triggers also read catalogs, in statements that write (`admission/catalog_vacuum_deadlocks_with_prepared_ddl`). So a connection with filled caches looks each second for a command that waits for such a lock, and rolls the transaction back; the next session prepares it again. That needs a running applier.

**Test.** "a prepared transaction locks neither a catalog nor the positions" and "VACUUM FULL passes a prepared schema change" in `testbed/compat/testdata/prepared_outcomes.txt`.

**Cost.** One subtransaction without an XID for each wait of a PREPARE.
