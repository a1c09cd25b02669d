# The partitions of an adopted backup counted as the subscriber's own

**Found by** an independent test of the operator's tools, by a model (`adopted_backup_blocks_at_truncated_root`).

**Symptom.** A `TRUNCATE` of the root stopped at each partition that the publisher had loaded before attaching it.

**Cause.** The check of local partitions came with a record for copies, and none for `adopt`.

**Fix.** `adopt` accepts the partitions of each table that it has proven equal.

**Test.** `TestAdoptedBackupFollowsATruncateOfALoadedPartition`.

**Cost.** One query for each table in `adopt`.
