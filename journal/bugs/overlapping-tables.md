# Two tables of a slice shared rows on the subscriber

**Found by** four independent tests, by models (`copies/first_copy_deletes_rows_of_children`, `copies/resync_empties_detached_partition`,
`applier/truncate_only_parent_empties_partitions`, `operator/copy_of_inheritance_parent_empties_partitions`,
`schema/copy_mixes_detached_partition_with_root`).

**Symptom.** One published table was a partition of another on the subscriber: the publisher used inheritance, or had detached the partition before a
copy. The first copy left 0 of 1,000 rows, and `resync` or `TRUNCATE ONLY` emptied the partition. `check` and `wait` succeeded.

**Cause.** Each statement on a partitioned table covers its partitions, and only the tables of other subscriptions were checked for that.

**Fix.** `requireNoOverlap` refuses such a pair, with `DETACH PARTITION` as repair SQL. It runs before a copy is installed, at the end of each entry
with a schema change, and at the first change of a table in a session or after local DDL. `check` reports the pair too. A `resync` detaches the
partition of a published root itself.

After the installation, each table without triggers must also have as many rows as its staging table, which stops other causes of this symptom.

**Rejected designs.** The subscriber's records cannot decide, because a table that becomes a partition below a published root stays recorded and is
not retired. The present slice cannot either: a DETACH in the backlog would stop the changes before it for good. The applier therefore asks the relay
for the slice at its entry, and only if the records show an overlap. Excluding the partition from the parent's statements is wrong once a row of the
parent is routed there.

**Test.** Scenarios in `testbed/compat/testdata/table_identity.txt`.

**Cost.** The layout is refused, even if the parent is empty; publish only the children instead. Each copy counts its tables twice. The protocol has a
new request.

**Omitted checks.** A swap needs no count, because the staging table becomes the table, and only an ordinary table is swapped. A trigger may suppress or
add rows by design, so no count is expected of its table. An overlap that is found at a table's first use instead of the session's start is still found before any
statement on either table; a scenario of `earlier_records.txt` shows that for a `TRUNCATE`.

**Regression.** An independent test of the fix, by a model, found that a prepared `ATTACH PARTITION` was refused, because the relay's slice at a PREPARE lacks
its DDL. A root that such an entry changes is now checked after the verdict.

**Scripts** of the later independent tests, by models: `staging/prepared_attach_reports_false_overlap`.
