# Commands read the change log with an earlier slice

**Found by.** An independent test of the operator's tools, by a model (`operator/repair_ignores_backlog_of_added_table`,
`operator/repair_repeats_prepared_rows_of_added_table`, `operator/promote_ignores_prepared_rows_of_added_table`,
`operator/promote_ignores_writes_to_added_table`).

**Symptom.** If a table was published while a transaction was prepared, `repair` wrote its pending rows, which the applier then repeated, and
`promote` ignored its writers and prepared rows.

**Cause.** The filter started at the oldest PREPARE. It omitted the table until then, and afterwards awaited a copy that it never saw.

**Fix.** The filter starts at the subscriber's position. `ReadPrepares` reads the earlier Prepare entries with the slice at that position, as a stream
does.

**Test.** `TestRepairSubtractsThePendingRowsOfATableAddedAfterAPrepare`, `TestPromoteRefusesPreparedRowsOfAnAddedTable` and
`TestPromoteRefusesACommitDuringItsChecks`.

**Cost.** None.
