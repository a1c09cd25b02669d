# A restore that loaded no rows of a table went unnoticed

**Found by** an independent test of restores, by a model (`procedures/restore_without_rows_goes_unnoticed`).

**Symptom.** The `COPY` of one table failed in the restore of a subscriber's dump. The position was loaded, and `wait` succeeded with the empty table.

**Cause.** `has_rows` is outdated if the stream has emptied a table since the last probe, so an empty restored table proved nothing.

**Fix.** An applier that exits cleanly awaits the end of its other connections, and marks each leaf in which it sees a row, in `pgfanout.unlogged_markers`.
The next check deletes the markers before any row is applied. If it finds a restore, a table with fewer leaves with rows than markers is reported as truncated.

**Open** (`VARIANT=killed`). A dump beside a running applier, after a killed one or after a crash of the server has no markers. Neither have the leaves that
the applier does not reach in one second. A proof there would need a write before each table's first `DELETE`, on the path of every batch.

**Rejected**, and not built: trusting `has_rows` of a table without recent deletes, which would stop the intact restore of a queue with little traffic.

**Test.** That script, which failed before the fix, and runs the remedy. `VARIANT=emptied` checks that no marker outlasts the next start.

**Cost.** The exit of an applier reads each leaf, within the two seconds of its final check. A table whose rows are all deleted locally between
that exit and the dump stops the restored subscriber, until `resync --table` or `accept_table`.

**Closed** by [a proof or a copy](../decisions/changed-files.md), which replaces the rules above.
