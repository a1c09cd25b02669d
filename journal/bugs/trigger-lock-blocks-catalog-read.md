# The applier waited for a lock of its own trigger

**Found by** an independent test of the applier, by a model (`applier/trigger_lock_blocks_own_catalog_read`).

**Symptom.** A replica trigger created a partition, and a later row of the transaction went to its parent. The subscription stayed `blocked`.

**Cause.** The parent's definition was read on the control connection, which allowed only for the locks of replicated DDL and `TRUNCATE`.

**Fix.** If an entry has run triggers and holds an exclusive lock, its own transaction reads the definition, which is discarded at the entry's end.

**Test.** A scenario in `testbed/compat/testdata/partition_stalls.txt`.

**Cost.** One query at the first use of a table after a trigger.
