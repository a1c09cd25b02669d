# A pending copy lost rows that the subscriber is meant to keep

Found by an independent test of copies, by a model: `copies/new_insert_only_table_loses_inserts`, `copies/paused_copy_loses_rows_of_kept_partition`.

**Symptom.** An outbox that entered an insert-only publication received none of 100 inserts. A kept partition that was filled and dropped during a
paused copy stayed empty.

**Cause.** The stream omits a table's changes until its copy, but a snapshot replaces them only if the subscriber follows every removal.

**Fix.** The Copy entry reads the omitted entries, follows each inserted row by its replica identity, and repeats the changes of those that an
unpublished DELETE or TRUNCATE removed before the snapshot. It stops with `copy_required` if it cannot: without a replica identity, after DDL on the
table, beyond 500,000 changes, or if a kept partition with such rows was removed. `resync --table` accepts their absence.

**Test.** `new insert-only table receives the rows that are deleted before its copy` and `paused copy stops at a kept partition that it has not
filled` in `testbed/compat/testdata/omitted_changes.txt`.

**Cost.** Those stops, and up to two more reads of the omitted entries for such tables.

An independent test, by a model, added three stops: the log has released the omitted entries, which restarted the copy without end; it has deleted a
Prepare entry with rows of the table, which lost them; or a later row has the former key of a kept row (see below). See `TestCopyStopsAtDeletedPrepare`.

Each retry of such a stop showed `copying` without an error; see `TestRefusedSwitchStaysBlockedDuringRetries`.

Always stopping was rejected: it would happen to nearly every outbox, and its remedy loses the same rows.

Reproductions from later independent tests, by a model: `slices/released_pending_copy_restarts_without_end`,
`slices/released_prepare_loses_insert_only_rows`.

## Updated rows and reused keys

Found by an independent test of slices, by a model: `slices/new_insert_only_table_gets_unpublished_update`, `slices/kept_row_with_reused_key_blocks_copy`.

**Symptom.** A row that was inserted and updated before the snapshot arrived with the values of that unpublished UPDATE. A row that took the former key
of a kept one stopped the copy.

**Cause.** Changes were only repeated on top of the snapshot, so no row that it still had could be replaced or reordered.

**Fix.** The Copy entry first deletes the snapshot's version of each row with an unpublished UPDATE, and then repeats that row's changes like those of a
kept one. If a repeated change would match a later row, all inserted rows are repeated. It stops if the row has no published replica identity, if the filter
needs an unchanged TOAST value, or if a row that precedes the omitted entries has taken a matched key.

**Test.** `new insert-only table receives the inserted values of rows that are updated before its copy` and `copy delivers a kept row and the later row
that has its former key`.

**Cost.** A new table without a replica identity now also stops if an unpublished UPDATE follows an INSERT before the snapshot. One more read of the omitted entries.
