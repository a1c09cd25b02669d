# A table that left the publication before its copy lacked earlier commits (open)

**Found by** an independent test of the fixes for resent PREPAREs, by a model (`corrections/removal_before_copy_splits_transaction`). Release 0.3.0 has it too.

**Symptom.** The subscriber had only the part of a transaction in the table that stayed published.

**Cause.** A paused stream omits the changes of a table that awaits a copy, and the table's departure cancels that copy.

**Open.** No fix was attempted. `departureChecker` stops for kept partitions in the same situation, but a stop for every table would block the removal of one whose copy fails.
