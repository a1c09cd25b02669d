# A renamed key column blocked the copy of a partition that was attached twice

**Found by** an independent test of the last fixes, by a model.

**Symptom.** In one backlog, a table with its own primary key is attached below a published root, detached and attached again, and the key column is renamed.
The copy stops with `column "id" of relation "high" does not exist`. If two columns exchange their names, the partition gets its key on the other one, and a valid row is a conflict.

**Cause.** `renameMemberColumns` takes every member that is in `changedTables` for one that has left the root. Under `FOR ALL TABLES` the detachment adds it there, and the second attachment does not remove it.

**Fix.** Only a table whose own constraints the entry still follows counts as one that has left; an attachment ends that. The member of a later attachment
replaces that of an earlier one, which lacks the renames in between.

**Test.** `testbed/bugs/partitions/renamed_key_blocks_reattached_partition.sh`, with the variants `swap` and `detached`.
