# `adopt` recorded the present slice instead of that at its position

**Found by** an independent test of the operator's tools, by a model (`tools/adopted_backup_keeps_dropped_partition`).

**Symptom.** A partition that the publisher dropped between the backup and `adopt` stayed in the subscriber's parent.

**Cause.** It was not recorded as replicated, so the applier took it for a local table.

**Fix.** The relay lists the tables of the slice at the adopted LSN.

**Test.** `TestAdoptedBackupLosesAPartitionThatWasDroppedMeanwhile`.

**Cost.** None.
