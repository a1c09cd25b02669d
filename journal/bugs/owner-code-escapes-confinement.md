# Code of a less privileged owner ran as the applier's role

**Found by** an independent test of the guards, by a model (`guards/json_conversion_escapes_confinement`, `guards/parent_partition_key_escapes_confinement`, `guards/new_domain_constraint_runs_as_applier`, `guards/new_partition_trigger_runs_as_applier`, `guards/partition_trigger_runs_as_root_owner`, `guards/created_table_uses_domain_of_other_role`, `guards/deferred_trigger_runs_as_other_owner`, `guards/repair_sql_removes_forced_row_security`).

**Symptom.** Casts, the partition keys of ancestors, new domain constraints and the triggers of partitions ran as a superuser, and a deferred trigger as an unrelated role.

**Cause.** A table was confined only if a search of its expressions had found a function, and only its own owner counted.

**Fix.** Ownership decides. If the applier can act as a less privileged owner, the reads, copies and set-based statements of the table run in that owner's executor. The stream omits the executor for a table without any expression, default, partition or user-defined type, which the guard proves inside the statement, and for values that a literal would change (`xml`, `tsquery`, `jsonpath`, rows over 128 MiB). Code of a less privileged owner of a partition, parent or type stops the subscription, and a partition that the applier attaches gets its parent's owner. A deferred trigger of a group fires as its member, and before PostgreSQL 18 one of an unrelated role stops the subscription. No repair SQL removes `FORCE ROW LEVEL SECURITY`.

The search remains where no executor is possible: under `FORCE ROW LEVEL SECURITY`, for an owner without privileges, and for a role that cannot become the owner. It now follows ancestors and every type and cast of an expression, and a statement locks its partitions before the guard if the applier could become their owner. One race has no fix there: `ALTER DOMAIN ADD CONSTRAINT NOT VALID` and `CREATE CAST` lock nothing that a write holds, so the first such function can run unconfined until the next catalog check. Refusing all such tables would stop those that have no code.

**Test.** `testbed/compat/testdata/privileges.txt`; the scripts for the two races and for the deferred trigger.

**Cost.** Tables of such owners with a constraint, default, partition or user-defined type are written through literals, and a copy inserts their rows instead of swapping tables. A partition that an earlier release created below a parent with code needs its repair SQL once.

**Open: the race without an executor** (`new_domain_constraint_runs_as_applier_without_executor`). An owner can choose that case, by `FORCE ROW LEVEL SECURITY`. No check can close it:
the server loads a domain's constraints, and calls their immutable functions, when the statement starts, and the owner can drop the constraint before a later check.
No lock that a role can take delays `ALTER DOMAIN`. The statement needs a role that bypasses the policies but is otherwise the owner, and the applier creates no roles.
What remains is to refuse every such table with a domain, array or composite type of a less privileged role, which would stop subscriptions that have no code.

Three more designs were rejected without being built. A view of the applier would let the executor bypass the policies, but would block the owner's DDL. A permissive policy for the
applier's sessions does not override restrictive ones. Converting each value in the executor misses the domains of unpublished columns and of constraints.

**Failed attempt.** That refusal was built for domains under `FORCE ROW LEVEL SECURITY`, with repair SQL that gave them to the applier's role, and the script passed. It was undone:
it stopped ordinary tables without any function, and their owner still had the same race through `CREATE CAST`.
