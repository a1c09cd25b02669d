# The repair SQL for a replaced partition failed

**Found by** an independent test of schema changes, by a model (`schema/replaced_partition_repair_sql_fails`).

**Symptom.** With a role that owns no table, the printed `ATTACH PARTITION` overlapped the former partition.

**Cause.** The missing privilege is reported before the overlap, so the applier never learned which partition to detach.

**Fix.** The repair SQL first detaches the parent's retired and empty partitions. That alone made the applier take the new partition for the dropped one,
so the SQL also records its OID.

**Test.** A scenario in `testbed/compat/testdata/partition_stalls.txt`.

**Cost.** None.
