# A partitioned table that is created again with a wider key blocked the subscription

**Found by** an independent test of the last fixes, by a model.

**Symptom.** The publisher drops a partitioned table, and creates it with a `bigint` key instead of an `integer` one. The subscription is `blocked` with
`cannot alter column "id" because it is part of the partition key`, without repair SQL. It needs a grant on the subscriber's table, or a published root that is partitioned there too.
Release 0.3.0 passed if the only grant was a column grant.

**Cause.** `acquireName` reuses the retired table. `CanSucceed` and `HasKeyOf` compare the key's strategy and column names, but not their types, which PostgreSQL cannot alter.

**Fix.** A table is not reused if a column of its partition key would need a conversion. It is retired like any other table that cannot succeed.

**Cost.** The new table lacks the subscriber's grants and local columns, and the table of a published root is an ordinary one.

**Not covered.** A column that only an expression of the key, or the key of a subpartition, uses.

**Test.** `testbed/bugs/partitions/wider_partition_key_blocks_recreated_table.sh`, with the variants `table` and `root`.
