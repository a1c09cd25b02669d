# A kept partition lacked the changes of the transaction that removed it

Found by an independent test of open leads, by a model: `leads/removed_partition_loses_last_writes`.

**Symptom.** An inserted row never arrived, and a row that had moved to another partition existed twice.

**Cause.** Rows were routed by the slice at the commit, which lacks the partition.

**Fix.** If the subscriber keeps its rows, the filter reads ahead, and sends the partition's changes by their earlier route before the entry's DDL.
The decoder marks the descriptors of rows that were written after the DETACH, and those stay outside the slice. The subscription stops with
`copy_required` if the transaction writes the partition after it has changed its columns, rewrites it, or truncates its published root.
A TRUNCATE of the partition is a removal by its earlier bound, and stops if there is none. So do changes both after a DETACH and after a new ATTACH.

**Test.** The scenarios with kept and insert-only partitions in `testbed/compat/testdata/partition_transactions.txt`.

**Cost.** Descriptors and Schema messages have new flags, and the decoder's checkpoint is version 4. Entries that an earlier release logged are
delivered as before.

Routing all of the partition's rows was rejected: a migration that detaches a partition and then empties it would have deleted the kept rows. A first
fix sent the changes in place, after the DDL. An independent test, by a model, showed that the subscriber could have dropped the still empty partition
by then, that a row outside the filter blocked later copies, and that a partition which stays in the slice was not covered.

Reproductions from later independent tests, by a model: `staging/filtered_row_marks_empty_partition_as_kept`,
`staging/published_detached_partition_omits_kept_row`, `staging/kept_partition_is_removed_before_its_rows`,
`slices/detached_partition_that_stays_published_loses_last_writes`, `slices/removed_partition_conflicts_with_widened_column`,
`slices/removed_partition_loses_truncate`, `slices/removed_partition_loses_values_of_added_column`,
`slices/released_prepare_loses_rows_of_kept_partition`, `slices/reattached_partition_causes_false_conflict`.

## A partition that one transaction adds and removes

Found by an independent test of earlier fixes, by a model: `followups/transient_partition_loses_moved_row`.

**Symptom.** A subscriber that keeps removed partitions silently deleted a row that had moved into such a partition.

**Cause.** The states before and after the transaction do not show that the table was ever a partition.

**Fix.** At an INSERT, the mirror marks the ancestors that the table has only within the transaction, and the Schema message lists those that it has lost
again. A subscriber that would keep the rows stops with `copy_required`, also while the root awaits its copy.

**Rejected.** Delivering the rows: the subscriber would need a partition for them, and their bound to protect them from a later copy. No state has either.

**Test.** The scenarios `transient partition ...` in `testbed/compat/testdata/unfinished_detach.txt`.

**Cost.** That stop, also if a row filter rejects all such rows. Schema messages have version 5 where they need it, and the mirror's checkpoint is version 4.
