# The repair SQL for kept rows deletes the rows of a local table

**Found by** an independent test of regressions, by a model.

**Symptom.** A resync stopped at the kept rows of a removed partition. The operator saved them and ran the repair SQL, and `ON DELETE CASCADE` emptied a local table that the message does not name.

**Cause.** The repair SQL of `checkKeptRows` is a `DELETE`, which fires foreign keys and triggers in the operator's session. The applier's own deletion does not.
It came with [that check](resync-deletes-kept-partition-rows.md); 0.3.0 keeps the local table's rows.

**Fix.** The stop with that `DELETE` [was undone](resync-repair-deletes-published-rows-of-root.md).

**Test.** `testbed/bugs/ddl/kept_rows_repair_cascades_to_local_table.sh`.
