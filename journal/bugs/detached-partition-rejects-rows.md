# A detached partition rejects the rows of the publisher's default partition (open)

**Found by** an independent test of schema migrations, by a model.

**Symptom.** Below a published root, a partition with its own partitions or constraints is detached. A later row of its range is a conflict.

**Cause.** The subscriber's emptied partition stays attached, so that it follows the root's columns in case it returns.

**Attempts.** Detaching it at once [made it return with former columns](emptied-partition-rejects-rows.md). The conflict now names the partition, and
its repair SQL detaches that and moves its rows to the default partition. The row still does not arrive by itself.
The first version also offered that SQL for a constraint of the root, which it cannot help (`ranges/range_repair_keeps_duplicate_key`, from an independent test, by a model).
A second trial of detaching it at once, after the later fixes for returning partitions, passed the script and failed the same three scripts of `cutover/`, one of them silently.
Detaching it automatically at the conflict was not built, because it would miss the same column changes.

**Cost.** One query at each such conflict.

**Test.** `testbed/compat/testdata/removed_ranges.txt` runs the remedy. `testbed/bugs/partitions/detached_partition_rejects_rows_of_default.sh` expects no stop, and so is expected to fail.
