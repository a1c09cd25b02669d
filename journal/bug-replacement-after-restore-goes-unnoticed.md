# A table or partition that is replaced just after a restore goes unnoticed

**Found by** an independent test of the fixes of restores, by a model (`procedures/replacement_after_restore_goes_unnoticed`).

**Symptom.** Between a restore and the first applier, a table is renamed and an empty one gets its name, or a partition is created again. `wait` succeeds without the rows.

**Cause.** The [check of restored tables](bug-drop-after-restore-goes-unnoticed.md) looks for a successor only if the table no longer exists, and only counts the leaves.

**Open.** No fix was built, because it was found too late to test one.

**Test.** That script, as an expected failure.
