# The applier takes its own conversion of an empty table for a local TRUNCATE

**Found by** an independent test of migrations, by a model, in a random sequence of them.

**Symptom.** One migration creates or converts an empty table or partition, and the next one changes one of its columns from `text` to `varchar(200)`.
The subscription is then `blocked` with "it or one of its partitions was truncated on the subscriber", also after a restart, and `wait` fails. No row is missing. Release 0.3.0 passes.

**Cause.** That change has no removal, so `convertColumn` rewrites the table without `accept_table`. If `check_table_files` first records the table's file while the second migration
holds its lock, the probe fails and `has_rows` stays NULL. `was_truncated` then takes the new, empty file for a `TRUNCATE`.
`ADD COLUMN` of a domain with a constraint, and the statements that align a table with its new parent, rewrite in the same way.

**Fix.** `runRewrite` surrounds those statements, and calls `accept_table` in their transaction for a table that they have given an empty file. It does so only if the table had no
unexamined change before the statement, and the check has not last seen rows in that leaf, so an earlier `TRUNCATE` on the subscriber is still reported.
The check also reads a leaf's layout in the snapshot of its file number. A rewrite that committed between the two left the old number with the new layout; no test shows that race.

**Rejected.** An unconditional `accept_table` hides a `TRUNCATE` that precedes the statement. So does reading NULL as "no rows" in `was_truncated`.

**Cost.** Two queries for each such statement. As after any `accept_table`, a `TRUNCATE` of that table between the commit and the next check is not reported.

**Not covered.** Two rewrites of an empty table by a stored generated column of the subscriber's own: its restoration after a repair, and its addition to the root for a new partition. Neither was reproduced.

**Test.** `testbed/bugs/ddl/converted_empty_table_counts_as_truncated.sh`, with the variants `existing`, `domain` and `partition`. Each ends with a `TRUNCATE` on the subscriber
that a rewrite must not hide. No variant has the alignment. That last step first used `timestamptz`, which causes a copy and so restores the rows.

**Closed** by [a proof or a copy](../decisions/changed-files.md), which replaces the rules above.
