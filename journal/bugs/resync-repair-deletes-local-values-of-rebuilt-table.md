# The repair SQL of a resync deletes local data if a table has another OID

**Found by** an independent test of the fixes of restores and resyncs, by a model.

**Symptom.** The publisher had rebuilt a table under its name, or its database with one published table was restored in the same cluster. Under `schema_changes = "none"`, or with an applier that cannot create tables,
the resync stopped. After its repair SQL, the subscriber-only column was NULL, and `ON DELETE CASCADE` had emptied a local table, whose rows were saved nowhere. `wait` and `verify` succeeded.

**Cause.** `retireReplacedTables` passes such a table to `saveRetiredRows`. Its script ends with a `DELETE` of all rows, which the applier's own statement lacks, and which fires foreign keys and triggers in the operator's session.
It came with the [fix that saves such rows](resync-overwrites-retired-data.md); 0.3.0 does not stop, and keeps both.

**Fix.** Such a table is retired and saved only if the applier can do that itself. Under `"none"`, or after a refusal, the resync replaces its rows as 0.3.0 does.

**Test.** `testbed/bugs/copies/resync_repair_deletes_local_values_of_rebuilt_table.sh`, with the variants `restored` and `unprivileged`.
