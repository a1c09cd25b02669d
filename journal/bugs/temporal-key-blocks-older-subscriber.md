# A temporal key stopped a subscriber before PostgreSQL 18

**Found by** an independent test of application migrations, by a model.

**Symptom.** A transaction that created a table with `WITHOUT OVERLAPS` and wrote it stopped with "relation already exists".

**Cause.** `AddKeys` runs before the first row and after the last. The older server omits the constraint, so both calls created the B-tree index that accompanies it.

**Fix.** That index is created only if the columns have none.

**Test.** `testbed/bugs/ddl/temporal_key_blocks_older_subscriber.sh`.

**Cost.** None.
