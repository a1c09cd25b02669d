# VACUUM FULL deadlocked with a prepared transaction

**Found by** independent tests of the applier and of histories, by models (`applier/catalog_vacuum_deadlocks_with_prepared`, `applier/positions_vacuum_deadlocks_with_prepared`, `history/vacuum_full_of_catalog_locks_out_subscriber`, `history/vacuum_full_of_positions_deadlocks`).

**Symptom.** The verdict was never applied, and with a catalog the database accepted no connection.

**Cause.** The guard read catalogs, and the wait for a batch read `pgfanout.positions`, in the transaction that was then prepared with those locks.

**Fix.** These reads, and those of executors and of TRUNCATE, run in subtransactions that are rolled back.

**Test.** "a prepared transaction locks neither a catalog nor the positions" in `testbed/compat/testdata/prepared_outcomes.txt`.

**Cost.** One subtransaction without an XID for each wait of a PREPARE.
