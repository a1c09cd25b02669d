# `--create-tables` crashed at a new partition, and omitted a locally renamed table

**Found by** an independent test of the fixes to adoption and schema commands, by a model
(`adoption/create_tables_panics_on_new_partition`, `adoption/create_tables_omits_locally_renamed_table`).

**Symptom.** The applier panicked at every start, or stayed blocked at a missing table.

**Cause.** The fix for pending renames removed every bound table from the plan's input, which also describes siblings and parents.
It took a local rename for the publisher's.

**Fix.** The plan has all targets again. A missing name counts as a pending rename only if the slice lacks it at the subscriber's
position.

**Test.** `TestCreateTablesReplacesATableThatTheSubscriberHasRenamed`.

**Cost.** None.
