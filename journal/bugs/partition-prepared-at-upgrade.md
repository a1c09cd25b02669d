# A partition whose creation was prepared during an upgrade counted as local

**Found by** an independent test of the runbook, by a model (`procedures/partition_prepared_at_upgrade_counts_as_local`).

**Symptom.** A later `TRUNCATE` stopped at that partition.

**Cause.** `007_local_partitions.sql` could not see it, so it was neither accepted nor unrecorded.

**Fix.** The migration also registers the invisible relations that prepared transactions have locked for writing. Those records stay until the verdict.

**Test.** `TestUpgradeAcceptsPreparedPartition`.

**Cost.** None.
