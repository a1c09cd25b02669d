# The checks of a copy and new partitions ran an owner's code as the applier

**Found by** a review of the confinement, by models.

**Symptom.** An index predicate of an ordinary owner was evaluated as the superuser: by the emptiness checks of `check` and of a copy, by those of
`TRUNCATE` and of a returning table, and when a new partition got the index or a `CHECK` constraint.

**Cause.** Planning a query folds immutable functions, and only writes were confined. A partition that the applier created still belonged to its role
while it was attached.

**Fix.** These reads use `ConfineCondition`, `ConfineCount` or `pgfanout.has_matching_rows`. `check` may create no executor, and reads with `COPY`,
which plans nothing. A created partition gets its parent's owner before its constraints and indexes.

**Limit.** A partition keeps the applier's role as its owner if the parent has `FORCE ROW LEVEL SECURITY`, or if that role may not transfer it.

**Test.** Scenarios in `testbed/compat/testdata/confined_reads.txt`.

**Cost.** `check` opens a second connection for a table that is not empty.
