# An unlogged partition under its own name went unreported

**Found by** a model, while it checked what `check` and `verify` say about unlogged partitions.

**Symptom.** Without `publish_via_partition_root`, the subscriber's parent lacked the rows of an unlogged partition, and `check` said nothing about it.

**Cause.** Both commands searched only below partitioned tables of the slice. An unlogged table is never one of the slice, so nothing led to it.

**Fix.** They also search below the partitioned tables of the publications.

**What cannot be fixed.** WAL has no record of such a row, so no relay can know of it. `wait` could query each unlogged partition on the publisher. But it would then never succeed for a
deliberate staging partition, although every logged row has arrived, and it must also work without the publisher's `dsn`. The manual states the limit.

**Test.** `testbed/compat/testdata/unlogged_partitions.txt`. Its first scenario failed without the fix.
