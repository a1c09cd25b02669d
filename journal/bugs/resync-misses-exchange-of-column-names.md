# `resync` misses an exchange of column names

**Found by** an independent test of schema changes, by a model (`definitions/resync_misses_exchange_of_column_names`).

**Symptom.** The table is right, but the subscriber's views read the other column.

**Cause.** `reconcileTables` looks for missed renames only in tables that the copy could not map.

**Fix.** A resync stages a table unmapped if a published name selects the recorded counterpart of another column, so the Copy entry renames the columns.
That includes a column which has taken the name of a dropped one. A restore invalidates the recorded numbers but keeps their order.
If the names contradict that order and an object reads such a column, the resync stops with the renames as repair SQL. The applier does not run them, because an operator may have reordered the columns.

**Limit.** Under `schema_changes = "none"` only a restored table is checked. After a restore, an inheritance child is checked only through its parent, and a table only if its replicated columns were its first ones. A publisher with other OIDs is matched by name.

**Test.** That script, and `missed_renames.txt`.

**Cost.** One more query for each table of a resync. Such a table is merged instead of swapped. A view on the dropped column whose name was taken stops the resync, as it stops the stream.

`VARIANT=none` of `resync_misses_exchange_of_column_names` shows a case that remains open.
