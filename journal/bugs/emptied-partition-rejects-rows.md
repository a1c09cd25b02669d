# An emptied partition rejected the rows of the publisher's default partition

**Found by** an independent test of schema migrations, by a model (`migrations/emptied_partition_rejects_rows_of_default`).

**Symptom.** After a partition was dropped below a published root, a row of its range was a conflict: "no partition of relation", or a duplicate key.

**Cause.** The subscriber's emptied partition stayed attached with its own partitions and constraints.

**Fix.** It is detached when the publisher drops it, if it is beside a default partition, and has partitions, a `CHECK` constraint or a unique index of its own.

**Test.** `testbed/compat/testdata/partition_retention.txt`.

**Cost.** That removal locks the parent.

**Regression.** The first version also did so when the publisher detached it. It then missed column changes, and returned with the former columns
(`cutover/returning_partition_restores_renamed_column`, `cutover/returning_partition_has_former_primary_key`, `cutover/switch_to_leaves_stops_at_reattached_subtree`, from an independent test of this fix, by a model).

**Limit.** It stays attached if the publisher detaches it first (`migrations/detached_partition_rejects_rows_of_default`, open), if the default partition is created later, if the role may not detach it, or if it only has a primary key of its own, which the default partition usually has too.
