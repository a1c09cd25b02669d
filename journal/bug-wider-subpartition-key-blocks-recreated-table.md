# A table that is created again with a wider key of its subpartitions blocks the subscription

**Found by** an independent test of the fix for a wider partition key, by a model.

**Symptom.** A published root has two levels of partitions on both servers. The publisher creates it again with a `bigint` key of the second level instead of an `integer` one.
The subscription is `blocked` with `cannot alter column "id" because it is part of the partition key of relation "north"`, without repair SQL. Release 0.3.0 has it too.

**Cause.** `acquireName` reuses the retired table, because `NeedsKeyConversion` reads only the root's partition key.

**State.** Open. Renaming the subscriber's root resumes the subscription.

**Test.** `testbed/bugs/regressions/wider_subpartition_key_blocks_recreated_table.sh`.
