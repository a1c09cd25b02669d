# A renamed key column blocked the copy of an attached partition

**Found by** an independent test of tables, by a model.

**Symptom.** In a backlog, a table with its own primary key was attached below a published root, and the key column was renamed. The copy stopped with `column "id" does not exist`,
and so did the repair SQL. If another column took the former name, the copy completed without the key on the renamed column.

**Cause.** A partition's keys are added at the end of the entry, but with the column names of the change that attached it.

**Fix.** Each later change of the root renames the columns of the partitions that await their keys.

**Test.** `partitions/renamed_key_blocks_attached_partition.sh`, with the variant `swap`.

**Cost.** None.

An independent test of this fix, by a model, found that it also renamed the keys of a partition that had left its root (`trees/renamed_key_blocks_detached_partition`). A member that the entry changes under its own name is now left alone.
