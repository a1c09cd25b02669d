# A table or partition that is replaced just after a restore went unnoticed

**Found by** an independent test of the fixes of restores, by a model (`procedures/replacement_after_restore_goes_unnoticed`).

**Symptom.** Between a restore and the first applier, a table is renamed and an empty one gets its name, or a partition is created again. `wait` succeeds without the rows.

**Cause.** The [check of restored tables](drop-after-restore-goes-unnoticed.md) looks for a successor only if the table no longer exists, and only counts the leaves.

**Fix.** The new record of a restored table keeps the name of the dump for one more comparison, which finds the successor. An empty leaf that was created
after the restore, as its OID shows, no longer counts.

**Open.** In a dump without the [markers of a clean stop](restore-without-rows-goes-unnoticed.md), an empty sibling still hides a replaced partition.

**Test.** That script with both variants, which failed before the fix, and runs the remedy.

**Cost.** None after the first check.
