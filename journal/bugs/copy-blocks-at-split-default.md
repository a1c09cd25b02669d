# A copy stopped at a partition that the stream had filled

**Found by** an independent test of copies, by a model.

**Symptom.** The subscriber had its own partition for a range of the publisher's default one. Each automatic copy that changed its rows stopped.

**Cause.** Rows outside the publisher's explicit bounds counted as local, even in a partition whose first row the subscription had written.

**Fix.** Bounds decide only if the publisher has no default partition.

**Test.** `testbed/compat/testdata/partition_retention.txt`.

**Cost.** Beside a default partition, a copy deletes the rows that the subscriber has inserted into an accepted partition, as `TRUNCATE` already did.

That cost was a silent loss, and a [later fix](copy-empties-accepted-partition.md) replaced this one.
