# A returning table lacked the column changes that were made outside the slice

**Found by** an independent test of partitions, by a model (the dropped and the renamed column, which release 0.3.0 passed), and by a model that combined each change with each kind of table.

**Symptom.** After a rename, the subscriber got an empty column `NAME_dropped_N`. The copy stopped after a dropped column and a changed row, after a new type whose values did
not fit, and after `DROP NOT NULL` on PostgreSQL 18. Leaves that returned in place of their root stopped at a column that the root had lost.

**Cause.** A returning table has no earlier version in the stream, so the applier only added the names that it lacked. A former member has no column records of its own.

**Fix.** The applier derives the missed change from `pgfanout.departures`, and runs it before it detaches any returning partition, so that parents change too. The relay tells
which numbers are dropped instead of unlisted, and sends the `NOT NULL` columns of PostgreSQL 18 in a form that creates nothing. A root that gives way to its partitions gets a record too. A partition's column counts as replicated if its root's is.

A conversion runs only if it preserves the stored values. It, and a drop under `"all"`, are omitted if a view or a privilege prevents them; requiring them would stop tables
whose rows fit. Nothing is dropped from a tree that the subscriber has written, or altered in a parent that the table has left.

A column that cannot receive the new type at all is converted without its values, like one that the applier has created.

**Faults of the first version.** A rewritten partition below a retired root counted as written by the subscriber. Inspecting the tree for each leaf was quadratic.

**Rejected.** Exempting a dropped column from the check of unpublished values under `"additive"`. They exist nowhere else and could pass to reused keys, so a changed row still needs `resync --table`.

**Open**, each with a script in `definitions`, and each a visible stop:

- `returning_table_stops_at_incompatible_type`, below an unpublished parent, whose other partitions have no new values, and for a former type that rejects only some values. Emptying the latter would disturb tables whose rows fit.
- `returning_leaf_stops_after_rename_in_root`. A leaf's column numbers need not be those of its root, and a guess could overwrite retired values. No fix was tried.
- `returning_leaf_stops_after_restore`. A restore replaces every `xmin`, the only proof that the subscriber has not written the table. No fix was tried.

**Test.** `returning_columns.txt`, `ranges/returning_root_stops_at_dropped_column` and `ranges/returning_table_gets_extra_column`.

**Cost.** A return after such DDL locks the table, scans its tree once more, and can rewrite it.
