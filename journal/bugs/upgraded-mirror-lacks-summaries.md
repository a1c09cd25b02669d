# After an upgrade, the mirror missed a dropped constraint, or lost every slot at a failover

Found by an independent test of the known limits, by a model: `known/upgraded_catalog_loses_slots_at_failover`,
`known/constraint_dropped_after_upgrade_remains`.

**Symptom.** Both happened before the publisher's next checkpoint.

**Cause.** Releases before 0.3.0 stored no summaries of some catalog tuples, and the upgrade read only rows.

**Fix.** It also reads the summaries of the pages that it lacks. They apply only to later records, because the publisher may be ahead.

**Test.** `TestConstraintIsDroppedDirectlyAfterUpgrade`, and the script for the failover.

**Cost.** None.

**Open.** A constraint that is dropped while the relay is stopped for that upgrade can still be missed, which ends in a conflict.
