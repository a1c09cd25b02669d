# A leaf that returned to the slice left its unpublished parent

**Found by** an independent test of partition trees, by a model.

**Symptom.** After `DROP TABLE` and `ADD TABLE` of a leaf in its publication, the subscriber's parent silently lacked its rows.

**Cause.** A returning leaf is detached, because its bound may have changed. Below an unpublished parent, only the tables in `detachedNames` are attached again, and it was not added to those.

**Fix.** It is added.

**Test.** `testbed/bugs/partitions/returning_leaf_leaves_unpublished_parent.sh`.

**Cost.** None.
