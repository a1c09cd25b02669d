# A wider key of a subpartition or expression blocks a re-created root

**Found by** an independent test of regressions, by a model. A test of copies and DDL, by a model, had found it too.

**Symptom.** The publisher created a published root again with a wider column. On the subscriber, that column is the key of a lower level, or a part of a key expression.
The subscription is blocked with SQLSTATE 42P16 and no repair SQL. Renaming the subscriber's root resumes it. Release 0.3.0 has this too.

**Cause.** `NeedsKeyConversion` examines only the plain key columns of the root, so `acquireName` reuses the table.

**Status.** Open.

**Test.** `testbed/bugs/partitions/wider_subpartition_key_blocks_recreated_table.sh`.
