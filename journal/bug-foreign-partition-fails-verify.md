# `foreign_partition_fails_verify` (open)

**Found by:** An independent test of operating procedures, by a model.

**Trigger:** a published root has a postgres_fdw partition, for which the relay's role has no user mapping. CONTROL=1 omits the partition.

**Symptom:** verify and repair exit with 1: "user mapping not found".

**Cause:** countOmittedRows (cli/verify/omitted.go) queries the foreign table, and its error ends the comparison.

**Fix:** None yet.

**Test:** `testbed/bugs/procedures/foreign_partition_fails_verify.sh`, which is expected to fail.
