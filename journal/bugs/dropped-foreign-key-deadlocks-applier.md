# The applier waited for its own lock after it had dropped a foreign key

**Found by** an independent test of application migrations, by a model (`applications/dropped_foreign_key_deadlocks_applier`, `applications/paused_copy_deadlocks_at_referenced_table`).

**Symptom.** A transaction that dropped or rebuilt a foreign key, and then wrote the referenced table, was `blocked` permanently by a canceled statement.

**Cause.** Such DDL locks both tables exclusively. The entry had not changed the referenced one, so the control connection read its definition, and `pg_get_expr` waited for the entry.

**Fix.** After a schema change, the applier reads a definition in the entry's transaction if that has an exclusive lock in the table's partition tree.

**Rejected.** Doing so for every table, as after a trigger. A prepared transaction would keep the records of unrelated tables locked.

**Test.** The scripts, and "transaction drops a foreign key and writes the referenced table" in `replaced_constraints.txt`.

**Cost.** One query for each table that an entry first writes after its DDL.
