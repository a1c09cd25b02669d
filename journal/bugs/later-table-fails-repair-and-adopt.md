# A table of the backlog failed `repair` and `adopt`

**Found by** a review of the commands, by a model, and then reproduced.

**Symptom.** `repair` exited with 1 for as long as partitions were created, and `adopt --lsn` refused a restored dump after a `CREATE TABLE`.

**Cause.** Both took every skipped table for one that may differ.

**Fix.** A table does not count if the subscriber lacks it, and the publisher had not created it at the subscriber's position.
`adopt` also reports a table that was published and renamed as such, where it had advised creating the new name.

**Unchanged.** `repair` skips a published root with a pending new partition, and `adopt` refuses a dump whose table has pending column DDL. Their rows cannot be compared at that position.
The tests run the advised `resync`.

**Test.** `commands/repair_fails_beside_new_partitions.sh` and `adoption/adopt_refuses_dump_after_ddl.sh`.

**Cost.** One more read of the schema from a relay if a table is missing.

**Faults of the first fix,** found by an independent test, by a model. A new root passed although its partition had existed at the position
(`commands/repair_passes_table_below_later_root.sh`). Every partition must now be new too.
