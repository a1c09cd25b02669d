# A generated column of a partition replaced published values

**Found by** an independent test of the applier, by a model (`applier/generated_column_of_partition_replaces_value`).

**Symptom.** On PostgreSQL 15, a partition stored its own value in a published column.

**Cause.** `attgenerated` was read only for the root.

**Fix.** It is read for all partitions.

**Test.** "a published column that only a partition generates is refused" in `testbed/compat/testdata/subscriber_tables.txt`.

**Cost.** None.
