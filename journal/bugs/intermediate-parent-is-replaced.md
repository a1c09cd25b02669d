# An intermediate parent was replaced when it became a published root again

**Finder.** An independent test of a fix to partitions, by a model. Release 0.3.0 has the bug too.

**Symptom.** Below a former root, `publish_via_partition_root` was turned off and on. An ordinary table replaced the parent, so the root silently lost subscriber-only values, and later became stale.

**Cause.** The unpublished root had no change in that entry, so nothing showed that the table was still its partition.

**Fix.** A parent that is not retired, and that no other change of the message mentions, has not moved.

**Cost.** None.

**Test.** `testbed/bugs/partitions/republished_intermediate_parent_is_replaced.sh`.
