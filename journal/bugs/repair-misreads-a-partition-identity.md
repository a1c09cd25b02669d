# Repair misread a partition's replica identity

**Found by.** An independent test of the operator's tools, by a model (`operator/repair_replaces_rows_of_partition_with_own_identity`).

**Symptom.** `repair` deleted correct rows, with their subscriber-only values, while a change of their key was pending.

**Cause.** It read the old tuples as if they had the root's key.

**Fix.** A table is skipped while it has a pending change whose replica identity lacks that key.

**Test.** `TestRepairSkipsAPartitionWithAnotherReplicaIdentity`.

**Cost.** None.

The same fix ends `tools/repair_replaces_row_after_temporary_identity`, which another independent test found.
