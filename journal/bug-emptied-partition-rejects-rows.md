# An emptied partition rejected the rows of the publisher's default partition

**Found by** an independent test of schema migrations, by a model (`migrations/emptied_partition_rejects_rows_of_default`).

**Symptom.** After a partition was dropped below a published root, a row of its range was a conflict: "no partition of relation", or a duplicate key.

**Cause.** The subscriber's emptied partition stayed attached with its own partitions and constraints.

**Fix.** It is detached at its removal if it is beside a default partition, and has partitions, a `CHECK` constraint or a unique index of its own.

**Test.** `testbed/compat/testdata/partition_retention.txt`.

**Cost.** That removal locks the parent.

**Limit.** It stays attached if the default partition is created later, if the role may not detach it, or if it only has a primary key of its own, which the default partition usually has too.
