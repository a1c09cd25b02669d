# An unrelated prepared transaction kept a retired partition attached

**Found by** an independent test of the fixes of partitions, by a model.

**Symptom.** A row of the default partition in the range of a dropped sibling was a conflict. Its repair SQL worked. Release 0.3.0 does not have this.

**Cause.** A partition that left with its root stayed attached while any transaction was in doubt, because that may have rows for it. Nothing detaches it after the verdict.

**Fix.** It is detached if every transaction in doubt is prepared on the subscriber, and has no lock in that partition tree. In a Copy entry, the stream must have been held
at the departure itself, so that no PREPARE precedes it unseen.

**Failed attempt.** Accepting that proof only in Commit entries. A leaf that replaces its root holds the stream, so its change arrives in a Copy entry.

**Not covered.** Without that proof the partition stays attached, with the same conflict and repair SQL: if a transaction has written the tree, is resolved during the copy,
or is not prepared at its position, or if another copy is pending.

**Cost.** One query of `pg_locks` for each such parent.

**Test.** `prepared/unrelated_prepare_keeps_retired_partition_attached.sh`. The last two scenarios of `testbed/compat/testdata/former_roots.txt` need the partition to stay attached.

`VARIANT=related` of `unrelated_prepare_keeps_retired_partition_attached` shows a case that remains open.
