# A rename after an adoption or a restore overwrote other columns

**Finder.** An independent test of the operator's commands, by a model.

**Symptom.** Before a table's first row change, a column took the name of another. A copy then overwrote a subscriber-only column, or left a view reading the wrong one.

**Cause.** Only a row change or a copy recorded which column receives which. Without that, `RenameColumns` took an occupied name for a rename that an operator had made.

**Fix.** A message that renames a column first records the columns of all its tables that still have their former names. An exchange of names leaves
no sign of whether an operator has made it, so it is performed and the table is also copied.

**Rejected.** Recording all tables when a session starts. An exchange that an operator had made for the backlog would then be reversed without a copy.

**Cost.** One statement for each such table. If an operator has already exchanged the names of a table without records, its rows are right, but its views read the other column.

**Test.** `rename_after_adopt_changes_view_columns` and `rename_after_adopt_overwrites_local_column` in `testbed/bugs/adoption`, and `testbed/compat/testdata/unrecorded_columns.txt`.

## Other effects of missing records

**Symptom.** The same test found three more. A table or column that was replaced on the subscriber was accepted. A table swap deleted the dropped table's rows.
A `resync` after a restore overwrote a subscriber-only column whose name the publisher had begun to use.

**Fix.** `adopt` now records its tables, and a session records the others before its first entry, from the relay's definitions at its position. It omits those with a later rename in the relay's log, which
answers the objection above. A restored record still tells which of the publisher's columns the table had, so a `resync` checks the others for local values.

If that `resync` precedes any such session and has skipped a rename, it stops while an object reads an unpublished column, until an operator renames the right one.
A restore renumbers the columns after a dropped one, and the records have no names, so a guess could overwrite a subscriber-only column. A skipped exchange of names goes unnoticed.

**Cost.** One query at the start of each session.

**Test.** `insert_after_adopt_accepts_replaced_table`, `swap_after_adopt_deletes_rows_of_dropped_table` and `resync_after_restore_overwrites_local_column` in `testbed/bugs/adoption`.

## Two finds of an independent test of restores, by a model

**Regression.** An exchange that an operator had made before the first session, and the publisher only afterwards, was reversed without a copy
(`adoption/early_migration_after_restore_exchanges_columns`). The columns that were matched by name are now marked, and a rename among them whose new names all exist needs a copy.

**A second restore** can give a table the OID of the first, so that outdated attnums counted as valid, and the wrong column was renamed or dropped
(`adoption/second_restore_alters_wrong_column`). A session now detects a restore by the `xmin` of a marker row, and discards the attnums.
That misses a dump of an earlier release, and a restore that happens to load the row under its original XID.
