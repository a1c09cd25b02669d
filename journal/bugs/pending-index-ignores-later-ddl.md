# A pending index statement ignored later DDL

**Found by** an independent test of migrations, by a model (`migrations/queued_index_statement_ignores_later_ddl`).

**Symptom.** With `schema_changes = "all"`, a rename shortly after `CREATE INDEX CONCURRENTLY` left the index missing, under its former name, or on another column,
where it rejected valid rows. An index that followed `DROP INDEX CONCURRENTLY` was missing.

**Cause.** `pgfanout.pending_statements` holds SQL with the names of its time, and later changes read only the catalog.

**Fix.** A schema change first takes the pending statements that it affects. An advisory lock for each row excludes the session that runs them, which is canceled if it has begun.
A build is queued again with the new names, or becomes the key. An index that awaits its drop gets a private name. That replaces the special case for a dropped index.

**Failed attempt.** The first version built the index inside the later transaction. A prepared `ALTER INDEX ... RENAME` then blocked all writes of the table until its verdict.
The second ran a pending drop at once, and so blocked the stream behind a long reader.

**Test.** `testbed/compat/testdata/pending_indexes.txt`.

**Cost.** A canceled build starts again. Beside a dropped or moved table, a drop runs at once and locks its table exclusively. Under `"all"`, each schema change reads the queue.
