# Replacing a root of several levels by its leaves made the root stale

**Finder.** An independent test of a fix to partitions, by a model. Release 0.3.0 has the bug too.

**Symptom.** With `publish_via_partition_root`, the publication listed the leaves instead of their root. The subscriber's root and its views
kept the former rows, while `wait` and `verify` exited with 0. In 11 of 12 random sequences of publications over a tree of four levels, the root came to lack
published rows, also without that option.

**Cause.** The relay describes a tree only up to the first unpublished parent. The applier took the missing link for proof that the publisher has none. It renamed the
members as remnants of another tree, or detached the subtree: beside a default partition, at a return to the slice, and at `resync`.

**Fix.** An unpublished parent has the OIDs of its ancestors, without their names and bounds. Each of those decisions now compares them with the subscriber's records.
A root is not retired while tables of the slice are below it.

**Failed attempt.** Comparing only the OIDs kept the members of a root that was renamed in the same transaction, which needs a new tree. Two scenarios showed that.

**Cost.** A list of OIDs in the protocol.

**Limit.** If the publisher gives an unpublished intermediate table another bound, the subscriber cannot follow, because that bound is outside the slice.

**Test.** `testbed/bugs/partitions/switch_to_nested_leaves_leaves_root_stale.sh` and `testbed/compat/testdata/unpublished_ancestors.txt`.
