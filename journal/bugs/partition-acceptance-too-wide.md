# The acceptance of a partition covered other partitions and later attachments

**Found by** an independent test of [an earlier fix](local-partition-emptied.md), by a model (`partial/remedy_for_one_partition_hands_over_all`,
`partial/reattached_partition_loses_local_rows`).

**Symptom.** The publisher's `TRUNCATE` deleted the subscriber's own rows: of a second partition after the repair SQL for the first, and of a replicated
partition that had been detached, loaded and attached again.

**Cause.** The repair SQL accepted every leaf of the root, and an acceptance never expired.

**Fix.** The repair SQL accepts the leaf that the stop names. An acceptance counts only if its `xmin` is not older than any link between the leaf and its
replicated table. After a later attachment the leaf is undecided again, apart from the rows that are older than the acceptance. This replaces the separate rule for copies.
A restore loads the records after it has attached the partitions, and the attachments of `pg_upgrade` are ignored.

**Rejected.** Stopping only at rows that are older than the attachment misses those that were updated since.

**Test.** Three scenarios of `testbed/compat/testdata/local_partitions.txt`.

**Cost.** One stop for each partition, unless the operator runs `accept_partitions` for the root. A partition that the subscriber attaches again without a load usually needs
one confirmation too, because no catalog shows when it was detached.

**Limit.** By reading: a dump and restore after the attachment renews the acceptance, and a leaf that has been a table of the subscription itself is always accepted, unless it is [retired](reattached-retired-partition-emptied.md).
