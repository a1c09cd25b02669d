# Verify did not mention an unlogged partition

**Found by.** An independent test of the documented exceptions, by a model (`known/unlogged_partition_is_omitted`).

**Symptom.** It printed "equal" for a root whose unlogged partition had rows.

**Cause.** WAL has no rows of an unlogged or foreign partition, so both the copy and the comparison omit it.

**Fix.** The result names those partitions. Their rows cannot be replicated.

**Test.** The scenario "verify names an unlogged partition".

**Cost.** None.
