# Splitting a default partition caused a false conflict

Found by an independent test of schema changes, by a model: `schema/default_partition_split_false_conflict`.

**Symptom.** CREATE TABLE, INSERT ... SELECT, DELETE and ATTACH in one transaction stopped at a duplicate key, and the documented remedy then lost the
row.

**Cause.** The new table's rows were sent to the root when they were written, although they join it only at the ATTACH.

**Fix.** At the first insert into a new partition of a root with a default partition, the filter reads ahead in the entry. If rows are removed from
the default partition later, the new partitions' rows follow at the end. If a Fill, a rewrite or a TRUNCATE depends on their order, the root is
copied.

**Test.** `default partition is split without a copy` and `prepared split of a default partition without two_phase` in
`testbed/compat/testdata/partition_transactions.txt`.

**Cost.** Such an entry is read up to three times.

Requiring a copy at the DELETE is too late, since the inserts have conflicted by then, and a PREPARE cannot copy.
