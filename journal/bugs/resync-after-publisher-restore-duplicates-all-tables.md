# A resync after the publisher's restore duplicates all tables if one is partitioned

**Found by** an independent test of the fixes of restores and resyncs, by a model.

**Symptom.** The publisher's database was restored from a dump in the same cluster. The resync saved every table with rows as `NAME_retired_1`, which doubles the subscriber's database.
Under `schema_changes = "none"` it stopped with [repair SQL that deletes the rows](resync-repair-deletes-local-values-of-rebuilt-table.md).

**Cause.** `retireReplacedTables` takes the publisher for restored only if no table has kept its OID. The Copy entry has by then recorded the new OID of a partitioned parent whose leaves are published, which so seems to have kept it.
It came with the [fix that saves such rows](resync-overwrites-retired-data.md); 0.3.0 does not have it.

**Fix.** Only a table that receives rows counts as having kept its OID.

**Test.** `testbed/bugs/failover/resync_after_publisher_restore_duplicates_all_tables.sh`.
