# The repair SQL of a resync deletes a root's published rows

**Found by** an independent test of regressions, by a model.

**Symptom.** Under `removed_partitions = "keep"`, each resync of a root whose column list omits the partition key stops with `retained_rows`, although no partition was removed.
Its repair SQL, `DELETE ... WHERE (false) IS NOT TRUE`, deletes all rows with their subscriber-only values. If the resync skips the rename of an enum label in a bound, it deletes that partition's rows.
If it skips the key's addition to the column list, the repair SQL fails.

**Cause.** `FormatOutsideCondition` takes a definition that omits its partitions for a root without any. `checkKeptRows` evaluates the new bounds on rows that have the former label, or NULL in a new column.
It came with [that check](resync-deletes-kept-partition-rows.md); 0.3.0 does not have it.

**Fix.** That comparison with the publisher's bounds was undone. A `resync` stops only at rows that satisfy a recorded condition, and its repair SQL deletes no row.

**Test.** `testbed/bugs/partitions/resync_repair_deletes_published_rows_of_root.sh`, with the variants `label` and `added`.
