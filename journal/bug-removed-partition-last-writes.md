# A kept partition lacked the changes of the transaction that removed it

Found by an independent test of open leads, by a model: `leads/removed_partition_loses_last_writes`.

**Symptom.** An inserted row never arrived, and a row that had moved to another partition existed twice.

**Cause.** Rows were routed by the slice at the commit, which lacks the partition.

**Fix.** If the subscriber keeps its rows, the partition stays on its earlier route for that entry. The decoder marks the descriptors of rows that
were written after the DETACH, and those stay outside the slice. The subscription stops with `copy_required` if the transaction also truncates or
rewrites the partition, or alters the root's columns or name.

**Test.** `kept partition has its changes up to its removal` and `dropped partition of an insert-only root has its last inserts` in
`testbed/compat/testdata/partition_transactions.txt`.

**Cost.** Descriptors and Schema messages have new flags, and the decoder's checkpoint is version 4. Entries that an earlier release logged are
delivered as before.

Routing all of the partition's rows was rejected: a migration that detaches a partition and then empties it would have deleted the kept rows.

A partition under its own name had the same fault. Its changes now precede the entry's DDL (`kept partition under its own name has its changes up to its
removal`). **Open.** Those that follow a rewrite or an undecodable change of it in that transaction are still omitted.
