# A rename to a name that the subscriber had left a view outdated

**Finder.** An independent test of clients, by a model.

**Symptom.** The subscriber had an empty column, or a label, with the new name. The subscription continued, and a view silently kept reading the former one.

**Cause.** A copy replaces such a rename, and nothing checked the readers of what stays behind.

**Fix** for a column. If there are any, the subscription stops, and the repair SQL renames the subscriber's own column. The rename then follows.

**Regression.** An independent test of restores, by a model, ran a rename and a new column of the former name on a restored subscriber first. The repair SQL then
moved the replicated values away (`column_repair_after_restore_loses_values`). A table without records now requests its copy before it stops, so the copy follows the remedy.
That SQL still misdirected a view of the renamed column (`column_repair_after_restore_misdirects_view`), so such a stop now names both remedies and has no SQL. It is omitted if a missing former name shows that the migration has run.

**Failed attempt** for a label (228ab895), which remains open. The same stop was undone, because a label has no record: if the operator had renamed it and added the former name again,
the repair SQL relabeled the replicated rows, and no copy followed (`label_repair_renames_replicated_values`).

**Cost.** One query for each such rename.

**Test.** Those scripts, `rename_to_existing_column_leaves_view_stale`, and the open `rename_to_existing_label_leaves_view_stale` and `rename_to_existing_label_leaves_function_stale` in `testbed/bugs/ddl`, and a scenario of `unrecorded_columns.txt` that runs the repair SQL.

The same tester found two more faults of the undone stop for labels, which `clients/shared_label_repairs_rename_replicated_values` and `clients/label_repair_empties_view_at_reverted_rename` guard against.
The open bug also affects functions and generated columns (`clients/rename_to_existing_label_leaves_function_stale`).

A restored subscriber that already had two such renames stopped (`clients/column_repair_after_restore_misdirects_view`, `VARIANT=no_stop`), which 0.3.0 did not. Dropping the view only led to a second stop.
At the first rename the copy added the missing former column and recorded it, so at the second the real one seemed to be the subscriber's own.
Such a substitute now gets no record before the end of the copy, and its rename to a name that was published at the copy's start is skipped. As in 0.3.0, it remains as an empty column.

`VARIANT=added` of `column_repair_after_restore_misdirects_view` shows a case that remains open.
