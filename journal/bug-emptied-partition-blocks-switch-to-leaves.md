# `emptied_partition_blocks_switch_to_leaves` (open)

**Found by:** An independent test of recorded histories, by a model.

**Trigger:** below a published root, a partition is dropped, and a late row of its range goes to the default partition. Then publish_via_partition_root is turned off.

**Symptom:** blocked with copy_rejected, "violates partition constraint", without repair SQL. resync --table does not resume it.

**Cause:** the emptied partition stays attached on the subscriber, and the switch to the leaves does not detach it.

**Fix:** None yet.

**Test:** `testbed/bugs/records/emptied_partition_blocks_switch_to_leaves.sh`, which is expected to fail.
