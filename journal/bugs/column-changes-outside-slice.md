# A returning table lacked the column changes that were made outside the slice

**Found by** an independent test of partitions, by a model (the dropped and the renamed column, which release 0.3.0 passed), and by a model that combined each change with each kind of table.

**Symptom.** After a rename, the subscriber got an empty column `NAME_dropped_N`. The copy stopped after a dropped column and a changed row, after a new type whose values did
not fit, and after `DROP NOT NULL` on PostgreSQL 18. Leaves that returned in place of their root stopped at a column that the root had lost.

**Cause.** A returning table has no earlier version in the stream, so the applier only added the names that it lacked. A former member has no column records of its own.

**Fix.** The applier derives the missed change from `pgfanout.departures`, and runs it before it detaches any returning partition, so that parents change too. The relay tells
which numbers are dropped instead of unlisted, and sends the `NOT NULL` columns of PostgreSQL 18 in a form that creates nothing. A root that gives way to its partitions gets a record too. A partition's column counts as replicated if its root's is.

It follows renames and dropped constraints. A drop under `"all"` is omitted if a view or a privilege prevents it, if the subscriber has written the tree, or if that has a
descendant which the publisher does not list as a partition. The first version lacked the last condition, and erased a column of a detached sibling (`returning_sibling_drops_column_of_detached_partition`).

**Failed attempt: new types.** The first version converted a column at the return if that preserved its values, and otherwise emptied the table. An independent test of tables, by a model, showed that this shifted timestamps
before the copy, and permanently in kept rows; hid rows that the subscriber had written; emptied a table whose copy was then canceled; and left side effects of an omitted conversion.
It had only replaced a visible stop, so it was undone. Those scripts are in `definitions`.

**Rejected.** Exempting a dropped column from the check of unpublished values under `"additive"`. They exist nowhere else and could pass to reused keys, so a changed row still needs `resync --table`.

**Open**, each with a script in `definitions`, and each a visible stop:

- `returning_table_stops_at_incompatible_type`, for a column that the applier has not created, or of a parent.
- `returning_leaf_stops_after_rename_in_root`. A leaf's column numbers need not be those of its root, and a guess could overwrite retired values. No fix was tried.
- `returning_leaf_stops_after_restore`. A restore replaces every `xmin`, the only proof that the subscriber has not written the table. Two fixes were considered, and not built.
  Exempting the rows that the restore has loaded would let the copy delete those that the subscriber wrote before the dump. A digest of the rows would be a proof, but needs a new record and a full scan at each retirement.

**Test.** `returning_columns.txt`, `ranges/returning_root_stops_at_dropped_column` and `ranges/returning_table_gets_extra_column`.

**Cost.** A return after such DDL locks the table, and scans its tree once more.

A second independent test, by a model, found the emptied table too (`definitions/returning_conversion_deletes_rows`).
The other scripts of the undone conversion are `conversion_empties_table_whose_copy_is_canceled`, `conversion_hides_local_row_of_returning_table`, `omitted_conversion_keeps_side_effects`,
`returning_parent_fails_optional_conversion`, `returning_table_gets_shifted_timestamps` and `returning_table_shifts_timestamps_of_kept_rows`.
