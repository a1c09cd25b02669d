# A partition that was published again stayed detached from its unpublished parent

**Finder.** An independent test of a fix to partitions, by a model.

**Symptom.** A publication listed only the default partition, and later a sibling again. The subscriber's parent lacked the sibling's rows, and `verify` exited with 0.
The publisher's `DETACH PARTITION` and `ATTACH PARTITION` of a listed leaf had the same result.

**Cause.** The owner of an unpublished parent decides which existing tables belong to it. The applier remembered its own `DETACH PARTITION` only until the end of the entry.

**Fix.** `pgfanout.detached_partitions` has the former parent and bound until the table is attached again, also if repair SQL has detached it. An unpublished
intermediate table returns with that bound, since the publisher's is outside the slice. If that range is in use, the subscription stops.

**Failed attempt.** Recording a table that is detached because it gets a bound outside the slice made the next step restore its former bound, and stop.

**Cost.** Migration 009, one row for each detached partition, and one statement in each entry that changes a tree.

**Test.** `testbed/bugs/partitions/returning_partition_stays_detached.sh` and `testbed/compat/testdata/unpublished_ancestors.txt`.
