# A table that left the slice before its copy lacked changes

Found by an independent test of this release, by a model: `slices/pending_partition_loses_inserts_at_its_drop`.

**Symptom.** A partition of an insert-only publication was attached, filled and dropped before its copy. Its rows never arrived, and the state was
`streaming`.

**Cause.** The copy examined the omitted changes only for the tables that it still included.

**Fix.** The copy stops with `copy_required` if a departed table is a kept partition with omitted inserts, or had rows in a Prepare entry that the log
has deleted. `resync --table` accepts their absence.

**Test.** `copy stops if a kept partition was dropped before it` and `TestCopyStopsAtDeletedPrepare`.

**Cost.** That stop, and one more read of the entries that a paused copy has skipped.
