# verify reported the kept rows of a partition whose detach was pending

**Found by** an independent test of partition maintenance, by a model.

**Symptom.** With `removed_partitions = "keep"` and `publish_via_partition_root`, `verify` listed those rows as extra, exited with 7 and advised `repair`.

**Cause.** The partition is a source of that subscription until `FINALIZE`, but a query of the publisher's root already omits it.

**Fix.** A difference in such a table is an error that names `FINALIZE`. `repair` and the comparison of a stopped subscriber already refused it.

**Rejected.** Reading the partition by its own name, which needs privileges that the role may have only on the root.

**Test.** "pending detach of a kept partition is no difference" in `testbed/compat/testdata/unfinished_detach.txt`.

**Cost.** Real differences of that table, and those of later tables, are listed only after the detach has ended.
