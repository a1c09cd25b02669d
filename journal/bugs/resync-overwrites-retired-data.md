# A resync erased a retired table or column whose name was reused

**Found by** an independent test of the operator's commands, by a model (`definitions/resync_overwrites_retired_data`).

**Symptom.** The publisher used the name again in the range that the `resync` skipped. The copy silently replaced the retired rows or values.

**Cause.** A copy of all tables matches by name, and reconciled only the tables that it could not map.

**Fix.** The rows of a retired table with another OID first move to `NAME_retired_N`, as when the stream reuses a table. A table with a retired column of a published name is staged unmapped,
and so reconciled, which renames that column. Neither a renamed retired column nor a newly published one counts as subscriber-only in the checks of a copy; for a partition, that caused a false stop.

A table that was also dropped in the skipped range is retired first, and so saved too, if another table has kept its OID. A parent is reconciled even if an inheritance child keeps the column.

**Open.** If no table has kept its OID, as in the variant `skipped`, the rows are replaced, because the publisher may have been restored and saving them would double the database.
An attempt also saved the only table of a slice. It was undone, because nothing tells that case from a restore.
A column that was both dropped and added in the skipped range is replaced. Retiring it would stop the resync at every view that reads it.

**Test.** That script, `reused_names.txt` and `missed_drops.txt`.

**Cost.** A copy of the retired rows, also for a table that was only rebuilt under its name in the skipped range. Without the privilege for that DDL, or under `schema_changes = "none"`, the `resync` stops with repair SQL at a table that was retired earlier, and [replaces](resync-repair-deletes-local-values-of-rebuilt-table.md) one that it would retire itself.
