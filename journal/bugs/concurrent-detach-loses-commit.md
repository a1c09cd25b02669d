# A concurrent detach lost the last commits of a partition that is published under its own name

**Found by** an independent test of partition maintenance, by a model (`ingest/concurrent_detach_loses_commit_of_leaf`).

**Symptom.** Without `publish_via_partition_root`, a transaction that committed while `DETACH PARTITION CONCURRENTLY` waited for it arrived without
its rows of that partition, which the subscriber keeps as a table.

**Cause.** An [earlier fix](pending-detach.md) let every subscriber with `delete` follow the statement's first transaction, as if it deleted the rows.

**Fix.** `publication.ViewState` follows the first transaction only if the partition is below a target, or stays published with the same actions.

**Rejected.** A view that detaches the partition at once and keeps it in the publications until the second transaction would also correct the parent.
It was not built: verdicts and the history of a slice compare the publications of a view with those of the log.

**Test.** "pending detach delivers the last writes of a partition that is published under its own name" in `testbed/compat/testdata/unfinished_detach.txt`. It replaces a scenario
that had lost such a row without checking for it, and that expected the early detach.

**Cost.** After a canceled detach, such a partition stayed in the subscriber's parent until `FINALIZE`, as in 0.3.0. A [later fix](pending-detach-keeps-leaf.md) corrects that.
