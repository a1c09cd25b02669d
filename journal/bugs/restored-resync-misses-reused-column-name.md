# The resync of a restored subscriber misses a rename whose former name is reused

**Found by** an independent test of the fixes of restores and resyncs, by a model.

**Symptom.** A subscriber was restored from a dump and resynced. In the skipped range, the publisher had renamed `price` to `former_price`, and given the name `price` to a new or another column.
A view then read that column instead of the renamed one, and `wait` and `verify` succeeded. Without the restore, the view is correct. 0.3.0 has it too.

**Cause.** `requireNoRestoredRename` looks for readers only of columns whose names are no longer published, and `checkRestoredOrder` only for a permutation of the names.

**Open.** Create the view again.

**Test.** `testbed/bugs/adoption/restored_resync_misses_reused_column_name.sh`, with the variant `renamed`.
