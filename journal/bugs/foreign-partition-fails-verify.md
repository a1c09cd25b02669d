# An unreadable foreign partition ended `verify` and `repair`

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** Both failed with "user mapping not found", and `promote` named no remedy.

**Cause.** The count of omitted rows queries the foreign partition. So does the scan of the root, because `tableoid` prunes nothing.

**Fix.** After a failed count, the comparison reads the ordinary leaves by name. `repair` succeeds. `verify` compares every table, and then it and `promote` fail with two remedies, because the partition may have rows of the slice.

**Rejected.** Tolerating only the count's error, the reported cause: the scan then failed in the same way. Exit code 0 without the count, which proves nothing.

**Test.** `commands/foreign_partition_fails_verify.sh`, which runs both remedies.

**Cost.** Such a comparison needs `SELECT` on the leaves.
