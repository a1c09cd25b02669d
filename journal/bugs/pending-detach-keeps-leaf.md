# A leaf stayed in the subscriber's parent while its DETACH CONCURRENTLY was unfinished

**Found by** an independent test of an earlier fix, by a model (`partial/pending_detach_keeps_leaf_in_parent`).

**Symptom.** Without `publish_via_partition_root`, the subscriber's parent had the partition's rows until `FINALIZE`, and the publisher's did not.

**Cause.** One field, `Parent`, decided both which publications contain a partition and which table shows its rows. The partition must
[stay published](concurrent-detach-loses-commit.md) until the second transaction, so it also stayed attached.

**Fix.** A view has a third stage, in which the partition is *hidden*: it keeps `Parent`, and so its publications, but its parent's change lists it as a former partition.
The applier detaches it at the first transaction and retires it at the second. It used to drop the inherited foreign keys only of a table that was already retired,
so the change now marks a former partition that is about to leave the slice. `verify --schema` and `--create-tables` use the same view, or they would attach it again.

**Regressions** of the first version, from an independent test of this fix, by a model. Only the first transaction listed the partition, so a subscriber that had not applied it kept the rows
even after `FINALIZE`, or the foreign keys (`trees/pending_detach_leaf_stays_after_finalize`, `trees/schema_script_attaches_detaching_partition`, `trees/resync_during_pending_detach_keeps_foreign_key`).
Every state of the parent now lists it, and so does the second transaction. The early detach also removed the inherited replica triggers before the last rows
(`trees/concurrent_detach_skips_parent_trigger`). A partition with such triggers therefore stays attached until the second transaction; `verify` reports it meanwhile.

**Rejected.** Adding the partition to the publications of the view, which verdicts and the history of a slice compare with those of the log.

**Test.** Five scenarios from "pending detach removes a leaf from its parent" on, in `testbed/compat/testdata/unfinished_detach.txt`.

**Cost.** One byte for each partition of a SchemaChange message. The detach rolls back the subscriber's prepared transactions that lock the partition, as other DDL does.
