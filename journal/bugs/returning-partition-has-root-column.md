# A partition that returned to the slice stopped at a column of its root

**Found by** `testbed compat --hierarchies --seed 9103 --rounds 1 --case 60`.

**Symptom.** A table was attached below a published root, which then gained a column. When the root left the slice and the table was published under its own name
again, the subscription stopped because that column had "values of its own".

**Cause.** The column was recorded only for the root.

**Fix.** A partition's column also counts as replicated if the subscription has recorded it for the partition's root.

**Rejected.** Accepting every column that an applier has added to the root: it may have done so for a sibling, and the values would then be the subscriber's own.

**Test.** The scenario in `testbed/compat/testdata/departed_roots.txt`.

**Cost.** One query for each such column.
