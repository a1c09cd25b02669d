# Replacing a root of two levels by its leaves makes the root stale (open)

**Finder.** An independent test of a fix to partitions, by a model. Release 0.3.0 has the bug too.

**Symptom.** With `publish_via_partition_root`, the publication lists the leaves instead of their root. The subscriber's root and its views
keep the former rows, while `wait` and `verify` exit with 0. In one variant, the commit before 156e9f4e stopped instead, for another reason.

**Cause.** The nested partitions are retired but stay attached, and each leaf is created again outside the tree. The code is not located, and no fix was tried.

**Related lead.** After a root is narrowed to its default partition, a sibling that is published again stays detached, and `verify` exits with 0.

**Test.** `testbed/bugs/closing/switch_to_nested_leaves_leaves_root_stale.sh`, which is expected to fail.
