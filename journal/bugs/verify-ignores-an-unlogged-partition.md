# Verify succeeded although a root lacked the rows of an unlogged partition

**Found by.** An independent test of the documented exceptions, by a model (`known/unlogged_partition_is_omitted`).

**Symptom.** It printed "equal" for a root whose unlogged partition had rows. A first change only named the partition in a note.

**Cause.** WAL has no rows of an unlogged or foreign partition, so both the copy and the comparison omit it.

**Fix.** `verify` counts the slice's rows in such partitions, exits with 7 if there is one, and prints the `SET LOGGED` or `DETACH` that ends it. `check` warns of the partition.

**Rejected.** Replicating them is impossible: no change of theirs reaches WAL. Copying them once, as built-in replication does, leaves rows that are
silently outdated. Stopping the subscription would stop every load that fills an unlogged partition and then runs `SET LOGGED`, which works.

**Test.** The scenario "verify fails at the rows of an unlogged partition", which runs the remedy. It replaces one that expected exit code 0.

**Cost.** One more scan of a root that has such a partition.

**Remainder.** `status` and `wait` speak of the commits in WAL, and do not show such rows.
