# An automatic copy emptied the subscriber's own partition

**Found by** an independent test of copies, by a model (`copies/copy_empties_local_partition`).

**Symptom.** The subscriber had attached an archive to a replicated root. The next automatic copy deleted all of its rows.

**Cause.** The guard considered only the root's history, whereas the merge covers all partitions.

**Fix.** An automatic copy stops before it deletes a row that the subscription cannot have written, from a partition that only the subscriber has.
That is a row older than the partition's attachment, or outside all ranges of the publisher's partitions. Stopping at every such partition would stop
each narrowed filter on a subscriber with its own partitioning.

**Test.** Scenarios in `testbed/compat/testdata/table_identity.txt`.

**Cost.** One more scan of such partitions. After repartitioning or pg_upgrade, replicated rows can also look older than their partition, and then
need `resync --table` to be deleted.

**Limit.** An independent test of the fix, by a model, loaded the archive after `CREATE TABLE ... PARTITION OF`. The publisher's default partition therefore no
longer counts as a range. If the subscriber has none of the publisher's partitions, nothing tells such rows from replicated ones, and a copy deletes
them like any row that was inserted locally into a replicated table.

A [later fix](local-partition-emptied.md) removed that limit.

**Removed stop.** A root that the operator has provided is now copied automatically when `publish_via_partition_root` is switched on, if each
partition is replicated, fully published and not retired. That copy also replaces rows that were written locally into those partitions. The scenario
"partition root is switched on and off" expected the stop and failed in CI; two new ones in `publications.txt` keep it for a local partition and for
retained rows.

The automatic copy of a provided root was undone later; see [its record](provided-parent-has-foreign-rows.md).
