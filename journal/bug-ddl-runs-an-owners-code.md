# Replicated DDL ran an owner's code with the applier's role

**Found by.** An independent test of privileges, by a model (`guards/replicated_ddl_runs_owner_function`).

**Symptom.** A type change validated a CHECK of the table's owner as the superuser.

**Cause.** DDL and its queries ran directly.

**Fix.** Conversions, `SET NOT NULL`, restored CHECK constraints and the queries of a table run in its owner's executor.

**Test.** The scenario "replicated DDL runs no function of an owner with the applier's role".

**Cost.** The owner needs `USAGE` on the new type of a column.
