# Two prepared transactions contend for a new schema

**Found by.** An independent test of the documented exceptions, by a model (`known/prepared_transactions_contend_for_new_schema`).

**Symptom.** If each creates a table in a schema that the subscriber lacks, the second is `blocked` until one has its verdict.

**Cause.** Each creates the schema in its own transaction.

**Failed attempt.** Committing the schema before the PREPARE ended the wait. But the stream does not tell whether that transaction created
the schema, so one remained after a rollback, and the scenario "schema and types change while only prepared tables use them" failed.

**Rejected.** Dropping such a schema after the rollback. Readers would see the schema of every prepared `CREATE SCHEMA` before its commit, whereas the wait is explicit and ends by itself.

**Fix.** The wait itself is the proof: if two transactions in doubt need the schema, neither has created it. The applier rolls back the first, commits the schema, and prepares both.
It does the same for a type of which both need the same definition.

**Test.** `entering_objects.txt`.

**Cost.** The first transaction is prepared twice. If it has altered the missing type, the second still waits for a verdict.
