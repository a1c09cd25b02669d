# A table that left the publication before its copy lacked earlier commits

**Found by** an independent test of the fixes for resent PREPAREs, by a model (`corrections/removal_before_copy_splits_transaction`). Release 0.3.0 has it too.

**Symptom.** The subscriber had only the part of a transaction in the table that stayed published.

**Cause.** A paused stream omits the changes of a table that awaits a copy, and the table's departure cancels that copy. The omission goes by name and begins with the pause, so it also hit a table whose successor or whose later return needed the copy.

**Fix.** The filter knows the slice at the copy's position, and omits a table's changes only if that slice has its rows. For any other table:

- If only its name, filter or column list has changed, it gets the changes of the rows and columns that all versions have. The subscriber has those rows, and none is outside the slice.
- If it has entered the slice and was never copied, it gets none, as in a stream that is not paused.
- If a change needs rows that only the copy had, as after a rewrite, a new column or a partition's removal, the subscription stops. `resync --table` continues without those changes. A fully published table that the publisher has also dropped causes no stop.

The applier can itself ask for the omission, before an operator runs DDL that would give the pending rows another meaning. It now records that as `CopyModeExclude`, which counts as the third case.

**Rejected.**

- A stop for every such table. Its remedy loses the same commits, and a narrowed filter needs none.
- Copying the departed table from the snapshot, or keeping the earlier filter in force. Both send rows from outside the slice.
- Taking the table out of the excluded set. Its schema changes would then differ from those that the applier had asked a copy for, and it would ask forever.

**Regressions of the first version,** from an independent test of it, by a model (`update_duplicates_row_of_removed_table`, `row_entering_filter_of_removed_table_conflicts`,
`truncate_of_removed_referenced_table_blocks_copy` and `resent_prepare_uses_uncopied_filter` in `removal/`). The first three now count as the third case.

- An UPDATE that moved a row into the last filter became an INSERT beside the row's old version. So did a move between partitions (`recovery/moved_row_is_duplicated_in_removed_root`).
  The first fix of that compared pointers, which differ between the routes of a resent PREPARE (`removal/moved_row_is_duplicated_in_removed_table`).
  A stop at a move between two leaves that are published under their own names was built and removed: its remedy leaves the same rows, since the retired leaf
  keeps the row outside its last filter, as it does if the move follows its removal.
- A change could conflict with a row outside that filter, without a printed remedy.
- A TRUNCATE was sent without the copied table that references it.
- A rename counted as the third case, which stopped a blue-green swap whose former table was written and then unpublished.
- A PREPARE that was sent after the departure had the last filter, which no copy had delivered. The store now records the position of the earlier one.

The same test found that DDL which itself adds or removes rows, such as `ATTACH PARTITION`, caused a stop only with a later row change (`removal/removed_root_lacks_attached_rows`).

**Stops without a missing row,** from a review, by a model. These no longer stop:

- A change that follows the removal of a partition by its bound.
- A fully published root that loses its last partition, such as a hash root after a swap. That removal now deletes all its rows.
- A repeated swap whose former table has the owner and all grants of the retired table with its new name. It is renamed, since no copy would fill the other.

**Open.** A change still stops after a switch between a root and its leaves, a new column, a rewrite, or the attachment of a table that gets rows
(`removal/change_before_removal_needs_canceled_copy`). So does a swap beside a retired table with other grants or a view (`removal/repeated_swap_stops_at_retired_table_with_grants`).
No fix was built for those: the first needs the subscriber's layout or the omitted values, and the second a transfer of rows between the two tables.

**Test.** `testbed/compat/testdata/canceled_copies.txt`, and the script.

**Cost.** Removing a table whose copy cannot succeed, as under a refused filter, needs one `resync --table` if the table was written meanwhile. So does a repeated swap whose former table is written and unpublished before the copy, if a retired table with other grants has its new name. A row outside the last filter stays as it was.
