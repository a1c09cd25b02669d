# Kept rows left their parent, or were dropped

**Found by** an independent test of schema migrations, by a model (`migrations/removed_intermediate_partition_loses_kept_rows`, `migrations/detached_then_dropped_partition_loses_kept_rows`,
`migrations/recreated_partition_remedy_drops_kept_rows`).

**Symptom.** Without `delete`, a removed partition that had partitions of its own was detached. With `removed_partitions = "keep"` and `schema_changes = "all"`, a kept partition was
dropped if the publisher had detached it in an earlier transaction, or if an operator had detached it to free its range.

**Cause.** Only leaves have the record of unpublished actions, but the removed table itself was examined. A table counted as kept only if it was below a parent that the same transaction changed.

**Fix.** The replicated tables below a removed one decide too. A table is kept if it is below any table that stays in the slice, or if the transaction removes it from a remaining parent.

**Test.** `testbed/compat/testdata/partition_retention.txt`.

**Cost.** With both settings, a dropped inheritance child is now kept too.
