# A kept partition made the default partition reject a row, without a remedy

**Found by** an independent test of schema migrations, by a model.

**Symptom.** With `removed_partitions = "keep"` and partitions under their own names, a late row of a dropped partition's range was a conflict without repair SQL.

**Cause.** The kept partition stays attached, so the subscriber's default partition excludes its range. PostgreSQL's error does not name it.

**Fix.** The applier evaluates the bounds of the retired siblings on the rejected row. The conflict names the one that matches, and its repair SQL detaches that.

**Rejected.** Detaching it automatically would take the kept rows out of the parent. Writing the row to it would hide that row from later changes of the default partition.

**Cost.** One query at each such conflict.

**Limit.** There is no repair SQL if the same transaction removes the partition, or in a copy.

**Test.** `testbed/bugs/partitions/kept_leaf_rejects_row_of_default_partition.sh` and `testbed/compat/testdata/removed_ranges.txt`.
