# A table or partition that was dropped just after a restore went unnoticed

**Found by** an independent test of the fixes of restores, by a model (`procedures/drop_after_restore_goes_unnoticed`).

**Symptom.** Between the restore of a subscriber's dump and its first applier, a partition was dropped, or its table was created again. `wait` succeeded without the rows.

**Cause.** The first check discarded the restored records of files, because their OIDs are those of the former database.

**Fix.** A restored table that no longer exists is reported like any other. So is one that has fewer leaves than the dump had leaves with rows.

An empty partition hid a dropped one (`VARIANT=empty_sibling`). The [markers of a clean stop](restore-without-rows-goes-unnoticed.md) now show that.
It remains **open** for a dump without them, whose `has_rows` can be outdated, so that counting only the leaves with rows would stop an intact restore.

**Test.** That script, which failed before the fix, and runs the remedy.

**Cost.** One more scan of `pgfanout.table_files` for each check. A restore into fewer partitions needs `accept_table`.

**Closed** by [a proof or a copy](../decisions/changed-files.md), which replaces the rules above.
