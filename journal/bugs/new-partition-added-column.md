# A new partition lost the value of an added column

Found by independent tests of the decoder and of schema changes, by a model: `decoder/new_partition_loses_added_column_value`,
`schema/attached_partition_loses_added_column`.

**Symptom.** Its rows had NULL if it gained the column after the root in the same transaction. If it had the column before the root, the subscription
stopped.

**Cause.** Only the first Fill message of a root is sent, and rows that followed it without the column were not noticed.

**Fix.** The root is copied if a new partition's row has other columns than the subscriber has at that point of the entry.

**Test.** `new partition gains a column later or earlier than its root` in `testbed/compat/testdata/partition_transactions.txt`.

**Cost.** That copy.

Reproductions from later independent tests, by a model: `clients/added_column_overwrites_loaded_partition`.
