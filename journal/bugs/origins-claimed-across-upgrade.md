# A rewrite across the upgrade erased subscriber-only values

Found by an independent test of this release, by a model.

**Symptom.** A transaction that rewrote a table, and was open or prepared during the upgrade from 0.3.0, left subscriber-only columns NULL. One that
detached and emptied a partition deleted its kept rows.

**Cause.** Its Schema message claimed that the descriptors of its rows have an origin, although 0.3.0 had stored them without one.

**Fix.** The decoder marks the transactions of an earlier checkpoint, and those whose Prepare entry the earlier release has logged. They are delivered
as in 0.3.0.

**Test.** `TestRewriteAcrossUpgradeKeepsLocalValues`.

**Cost.** One byte for each transaction in the checkpoint.

Reproductions from later independent tests, by a model: `slices/upgrade_during_rewrite_erases_local_values`,
`slices/upgrade_during_detach_deletes_kept_rows`.
