# A kept partition followed its former parent's column change

**Found by** an independent test of clients, by a model.

**Symptom.** With `removed_partitions = "keep"`, one transaction detached a partition and exchanged two column names of its parent. The values of the
detached table were exchanged too.

**Cause.** `requireWholeHierarchy` assumed that each table of the message had had the same column change.

**Fix.** It compares their effects on each column.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** None.
