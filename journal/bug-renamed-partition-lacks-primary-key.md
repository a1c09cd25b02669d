# A partition that is attached and renamed in one backlog lacks its own primary key

**Found by** an independent test of the fixes of partitions, by a model (`trees/renamed_partition_lacks_primary_key`).

**Symptom.** The rows are right, but the subscriber's partition has no primary key, and `verify --schema` succeeds.

**Cause.** `changedTable.members` keeps the name of the attachment, so `AddKeys` finds no table.

**Open.** No fix was built, because it was found too late to test one.

**Test.** That script, as an expected failure.
