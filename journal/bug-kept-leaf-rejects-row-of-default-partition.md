# A kept partition makes the default partition reject a row (open)

**Found by** an independent test of schema migrations, by a model.

**Symptom.** With `removed_partitions = "keep"` and partitions under their own names, a late row of a dropped partition's range is a conflict without repair SQL.

**Cause.** The kept partition stays attached, so the subscriber's default partition excludes its range.

**Considered,** not built. Detaching it would take the kept rows out of the parent. Writing the row to it would hide that row from later changes of the default partition.
A stop is therefore right, but its repair SQL needs the partition that the row belongs to, which PostgreSQL's error does not name.

**Test.** `testbed/bugs/migrations/kept_leaf_rejects_row_of_default_partition.sh`, which is expected to fail.
