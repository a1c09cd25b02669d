# A resync erased a retired table or column whose name was reused

**Found by** an independent test of the operator's commands, by a model (`definitions/resync_overwrites_retired_data`).

**Symptom.** The publisher used the name again in the range that the `resync` skipped. The copy silently replaced the retired rows or values.

**Cause.** A copy of all tables matches by name, and reconciled only the tables that it could not map.

**Fix.** The rows of a retired table with another OID first move to `NAME_retired_N`, as when the stream reuses a table. A table with a retired column of a published name is staged unmapped,
and so reconciled, which renames that column. Neither a renamed retired column nor a newly published one counts as subscriber-only in the checks of a copy; for a partition, that caused a false stop.

**Limit.** An object that was also dropped in the skipped range has never been retired, and is replaced. A restored publisher has other OIDs too, so saving every such table could double the database.
The retired column of an inheritance parent is replaced too if a child still receives it.

**Test.** That script, and `reused_names.txt`.

**Cost.** A copy of the retired rows. Without the privilege for that DDL, the `resync` stops with repair SQL.
