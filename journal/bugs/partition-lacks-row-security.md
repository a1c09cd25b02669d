# A new partition lacked its ancestor's row security

**Found by** an independent test of the guards, by a model (`guards/attached_partition_lacks_row_security`,
`guards/new_subpartition_lacks_row_security`).

**Symptom.** A role with default privileges read hidden rows through a table that was attached below a published root, or through a new leaf of a
two-level tree.

**Cause.** One of the paths that attach a table did not consider row security, and the others considered only the direct parent.

**Fix.** Each path calls `protectPartition`, which tests all ancestors, and covers the descendants that the subscription has created.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** One query for each new partition.
