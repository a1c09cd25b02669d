# TRUNCATE removed more or fewer rows than the publisher's

**Found by** independent tests of known limits, public bug reports, the applier and clients, by models (`known/truncate_deletes_kept_partition_rows`,
`public/truncate_keeps_routed_rows`, `applier/repeated_truncate_hides_conflict`).

**Symptom.** `TRUNCATE` deleted the kept rows of removed partitions. It, a rewrite and `DROP TABLE` deleted those of a partition that the subscriber
had attached. It left the rows that a trigger had routed to a child. A second one in a batch ignored a foreign key.

**Cause.** Copies and removals of partitions had these checks, and `WriteTruncation` had none.

**Fix.** The functions in `truncation.sql` run in the same pipeline, and stop the subscription in each case. A dropped root with such a partition is
retired instead. A partition counts as the subscriber's own while it has rows that are older than its attachment, unless a copy or the operator has
accepted it.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`. "only partition is truncated beside kept rows" expected the deletion, and now expects
the stop.

**Cost.** One or two more statements for each truncated table, and one scan of each partition that the subscriber has added.

**Regression.** An independent test of the fix, by a model, found that a partition which 0.3.0 had created with rows counted as the subscriber's own. The migration
now accepts the partitions that were created and attached in one subtransaction.

**Limit.** The same test showed that the evidence is lost when the rows get new XIDs, by a dump and restore, a local rewrite or an UPDATE. A `TRUNCATE` then
deletes them, as before.
So it does if the operator created, filled and attached the partition in one transaction before the upgrade.

**Scripts** of the later independent tests, by models: `clients/rewrite_empties_local_partition`, `owners/upgraded_partition_counts_as_local`.

A [later fix](local-partition-emptied.md) replaced this rule, and removed both limits.
