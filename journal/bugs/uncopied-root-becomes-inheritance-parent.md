# A root whose copy was canceled became an inheritance parent

**Finder.** An independent test of publications, by a model.

**Symptom.** In a backlog, `publish_via_partition_root` was turned off, on and off. The subscription stopped at a partitioned child, with repair SQL that failed.

**Cause.** The Copy entry created the root as an ordinary table. Only a table that had received rows gave way to the parent afterwards.

**Fix.** So does one that the entry has created for them.

**Cost.** An empty `NAME_retired_N` remains.

**Test.** `testbed/bugs/partitions/switch_to_nested_root_has_failing_repair_sql.sh`.
