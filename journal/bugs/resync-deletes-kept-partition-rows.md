# A resync deleted the kept rows of removed partitions

**Found by** an independent test of the operator's commands, by a model (`procedures/resync_deletes_kept_partition_rows`).

**Symptom.** Under `removed_partitions = "keep"`, the `resync` for a lost slot silently deleted the rows of a published root's former partitions.

**Cause.** A resync counts as a request to replace the rows of every table, and a requested copy has no guard.

**Fix.** Under `"keep"`, a resync of all tables stops with `retained_rows` if a root has rows that satisfy a recorded condition.
It continues once they are detached or moved, or after the repair SQL. `resync --table` still replaces them, because printed remedies depend on that.

**Failed attempt** for a partition that was removed in the skipped range, which has no record (`VARIANT=skipped`, open). A stop at rows outside the publisher's bounds was undone:
it [also stopped at published rows](resync-repair-deletes-published-rows-of-root.md), and its repair SQL deleted local data. The rows that only an unpublished `DELETE` has left are replaced as before.

**Test.** That script, and `missed_drops.txt`. The fault campaign now runs the repair SQL of that stop for the subscriber that keeps partitions.

**Cost.** Under `"keep"`, a scan of each root with kept rows, and a stop after the rows are staged. The recorded condition of an adopted root, or of a range that is used again, can also select rows that the publisher has.
