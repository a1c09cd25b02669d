# Replicated DDL ran an owner's code with the applier's role

**Found by.** An independent test of privileges, by a model (`guards/replicated_ddl_runs_owner_function`).

**Symptom.** A type change validated a CHECK of the table's owner as the superuser.

**Cause.** DDL and its queries ran directly.

**Fix.** Conversions, `SET NOT NULL`, restored CHECK constraints and the queries of a table run in its owner's executor.

**Test.** The scenario "replicated DDL runs no function of an owner with the applier's role".

**Cost.** If the table or any domain calls a less privileged role's function, the owner needs `USAGE` on the new type of a column and its schema. Otherwise a statement that the owner may not run is repeated with the applier's role.
