# `promote` succeeded without the rows of an unlogged partition

**Found by:** An independent test of the operator's procedures, by a model: `promote_accepts_missing_unlogged_partition`.

**Symptom:** It printed "ready for writes" and dropped the slot, although `verify` exited with 7.

**Cause:** The [fix of `verify`](verify-ignores-an-unlogged-partition.md) missed this other command that confirms a complete slice.

**Fix:** `promote` counts those rows as `verify` does, and refuses with the same SQL.

**Rejected:** Refusing every unlogged partition, which would also refuse one that has no row of the slice.

**Test:** "promote refuses the rows of an unlogged partition" in `schema_script.txt`.

**Cost:** One catalog query for each published root, and a scan of its unlogged and foreign partitions.
