# A partition that was loaded with COPY FREEZE during a copy arrived twice

Found by an independent test of open leads, by a model: `leads/frozen_partition_is_copied_twice`.

**Symptom.** 200 rows for 100, if the relay's role may read only the root.

**Cause.** Frozen rows are visible in an earlier snapshot, and the scan selected the partitions at the end of the log.

**Fix.** It selects only those that the snapshot's `pg_class` has.

**Test.** The script, which pauses the WAL sender at an exact moment.

**Cost.** None.
