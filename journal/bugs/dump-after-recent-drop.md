# A dump directly after a DROP TABLE did not restore

**Found by** an independent test of operations, by a model (`operator/dump_with_dropped_tables_is_not_restorable`).

**Symptom.** pg_restore could not create the primary key of `pgfanout.replicated_tables`, and the subscription then stayed in `conflict`.

**Cause.** A dump has the OID of a dropped table as a number, which is another table's OID after the restore. Only the periodic check of the tables deleted such records, up to two checks after the drop, so they remained if the applier stopped earlier.

**Fix.** The check deletes the records of the tables that it has just forgotten, and an applier runs a last check when it is stopped.

**Test.** The script, which needs a third server and a stop directly after the drop.

**Cost.** Stopping an applier can take 2 s longer. A table that is dropped while no applier runs keeps its records until one has run.
