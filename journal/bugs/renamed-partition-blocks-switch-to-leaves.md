# A renamed partition blocks a switch to the leaves

**Found by** an independent test of regressions, by a model.

**Symptom.** One transaction renamed a partition and turned `publish_via_partition_root` off. The subscription is blocked, because the range of the new name overlaps that of the former.
The repair SQL resumes it. Release 0.3.0 has this too.

**Cause.** The leaf enters the slice under its new name, and the subscriber's partition is not renamed. `runAttachment` then finds the overlap.

**Status.** Open.

**Test.** `testbed/bugs/partitions/renamed_partition_blocks_switch_to_leaves.sh`.
