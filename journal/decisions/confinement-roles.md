# Confining by ownership, with confinement roles

## Problem

[Confinement](confinement.md) decided by ownership only where that was convenient. Where the owner could not be the executor, or the role lacked a grant,
pgfanout searched the catalog for the owner's functions, and ran the statement itself if it found none. No such search is final:

| The owner | Why the search misses it | Shown by |
|---|---|---|
| Adds a domain constraint or a cast | Neither waits for a lock that a write holds | `new_domain_constraint_runs_as_applier_without_executor`, and the same with the manual's minimal role and no row security |
| Commits an index while a query waits for the table | The planner reads the catalog after the lock | `new_index_runs_owner_function` on the publisher; a first copy of the minimal role on the subscriber |
| Locks an index, and commits a statistics object while the planner waits for that lock | See [The direct path](#the-direct-path) | `new_statistics_run_as_applier_in_direct_write` |
| Commits a domain constraint while `ADD COLUMN` waits | The search preceded the lock | A new scenario |
| Gives an enum's name to a domain | The statement around the executor, and those of a staging table, named the enum | Two new tests |
| Commits a `TRUNCATE` trigger while the `TRUNCATE` waits | The guard of a partitioned table preceded its lock, and a transaction with DDL has no guard | Two new scenarios |
| Has a domain with a function inside a key's composite type | `verify` sent a literal, whose input function runs when the query is parsed | A new scenario |

Seven scenarios of `confinement_roles.txt` failed with the earlier code. Those for a partition's row trigger, and for an index during a superuser's copy, passed.

## Decision

**Subscriber.** The *controlling roles* of a table own it, a partition, an ancestor or a type that it uses, and lack the applier's privileges. A table that has one gets an executor
or is refused. `target/executorrole.go` has the whole decision. The executor is the owner's if the owner can write the table, and otherwise that of a confinement role.
The search remains only to choose: a known function needs its owner's privileges, so it runs as the owner or stops the subscription, as before.
The partition locks before each guard, and the exemptions for `jsonpath` values and rows over 128 MiB, are gone. Those values reach the executor through a cursor.

A table that the subscription does not write, such as one whose foreign key a `TRUNCATE` checks, can lack an executor. It is read through a view and a `SECURITY DEFINER` function,
which a subtransaction creates and rolls back. DDL needs the table's owner, and so has no confinement role: there a less privileged role's domain counts as a function.

**Publisher and `verify`.** A query that cannot be confined is refused, with SQL that creates `pgfanout_confined`.

| Option | Result |
|---|---|
| One confinement role for the database | Not built: one owner's code could write every other owner's table |
| One for each table owner, as an earlier prototype tested in psql | For a superuser's tables it would join the owners of all their types. The role belongs to a set of controlling roles instead, so code reaches only tables to which its author can add code anyway. The tests repeat the prototype's results under a restrictive policy and in a prepared transaction |
| A member of the owner with `BYPASSRLS` | Not built: it would bypass the policies of every table that the owner may read |
| `BYPASSRLS` for every confinement role | Only for a table with row security. The executor has `row_security = off`, so a policy fails a trigger's query and does not hide rows from it |
| Stop the minimal role only at a type or partition | The first plan. A first copy into a plain table ran the owner's new index function as that role, so the stop applies to every table of a less privileged owner. Built-in replication needs the same membership from version 16 |
| Refuse every event trigger that the role cannot suppress | It would stop publishers whose trigger only notifies. The triggers fire in a transaction that is rolled back, and only a failure is refused |
| Let a superuser disable `ALWAYS` triggers in that transaction, before version 17 | It serializes the ranges of all copies on the trigger's catalog row, so it is only the second attempt |

A staging table has no executor. Its statements cast to `anyenum`, which leaves a value as it is, and declare their parameters by OID.

## The direct path

The stream wrote a table without expressions, partitions or user-defined types outside its executor, with a [guard](outdated-models.md) inside the statement. The first version
of this work kept that, and an earlier prototype extended it to enums and built-in expressions, which removed an ordinary owner's loss of 17% (30% with 1% two-phase) on freight. **Both are unsafe.**
The guard runs when the statement is analyzed, and the planner reads the statistics objects later, and evaluates their constant parts. `CREATE STATISTICS` takes `SHARE UPDATE EXCLUSIVE`, which
no write excludes. A loop that created and dropped such an object for 40 s did not win that race. An owner who also holds `ALTER INDEX ... SET TABLESPACE` makes the planner wait in between, and won at the first attempt.

Every statement of a confined table now uses the executor. These alternatives were judged by reading, and not built:

| Idea | Why it fails, or what it needs |
|---|---|
| The guard also locks the indexes | It only shortens the interval, and a custom plan is made without a new analysis |
| Direct `INSERT` or `COPY`, which read no statistics | The first phase of `CREATE INDEX CONCURRENTLY` commits an index under the same weak lock, before it waits for writers. Opening a table's indexes evaluates the constant parts of one that is not ready |
| Hold `SHARE UPDATE EXCLUSIVE` | It is sound, but conflicts with itself, and so with parallel workers, prepared transactions and `VACUUM` |
| An event trigger that strengthens the lock of such DDL | It needs a superuser, and does not know the table before `CREATE INDEX CONCURRENTLY` commits |
| A cheaper executor | This is the sound way to regain the speed: binary parameters through a cursor or a function for each statement, and one call for several statements |

## Probes

`ASSERT current_user = 'app'` fails the applier's transaction, which then succeeds with a new model, so the test passes. The probes now count with a sequence.
With the executor removed for tables without known code, the scenario for a new domain constraint failed with the sequence, and passed with the error alone.

## Cost

All tables of an ordinary owner now have the executor's cost and lose `COPY`, as do a superuser's tables with another role's type or partition. A trigger of such a
superuser's table loses its privileges, because one statement has one role. A table with a `jsonpath` column plans each confined statement. Nothing was timed.

## Independent test

A model that had not written the mechanism tested it. The author had left two cases open by reading, and both were real; `type_owners.txt` has their scenarios.

| Found | Before the fix | Fix |
|---|---|---|
| An enum's owner gives its name to a domain while `ADD COLUMN` runs on a superuser's table | The domain's function ran as `postgres` | The applier locks the catalog rows of the enum, its array and its schema `FOR SHARE`, and resolves the name again. A role that is no superuser cannot, and stops |
| An owner creates a cast to `json` during a copy | The staging table's `CHECK` ran it as `postgres` | A table with such an expression gets an unmapped staging table |
| A conversion from or to such a type looks up casts, and parses its dependent expressions again | By reading | It stops unless a less privileged owner can run it |
| A constraint or index that the publisher creates again is parsed from its text | By reading | With such a type it is parsed as the owner, or stays in place during the transaction |

| Option for DDL | Result |
|---|---|
| Stop at every such enum | A new column is common, and the row locks make that stop unnecessary |
| Rename or update the type in the applier's transaction | Not built: a second prepared transaction would wait for the first one's verdict. Shared row locks do not conflict, which a scenario shows |
| Lock `pg_cast` | Not built: `CREATE CAST` releases its lock before it commits |
| Give the table to the confinement role for one statement | Not built: the code could leave a rule, which later runs with the privileges of the real owner |

Until its verdict, a prepared `ADD COLUMN` with such locks delays any `GRANT` on that schema, and any change of the enum's name or owner.

A row of 64 MiB, half of it quotes, took 1,158 MiB in the backend as a literal, and 295 MiB through the cursor, which now carries everything over 8 MiB.
Staging every rewrite had stopped an owner's table with an array of a domain, and a prepared rewrite without `CREATE` on the schema. Such a rewrite now saves all previous rows instead of comparing them.
If it needs its staging table, which the applier's role writes, a composite type, range or array of a domain stops it: by reading, the type's owner could add a constraint meanwhile.

These uses worked: a hypertable of an ordinary owner; freight of an ordinary owner with prepared transactions and applier kills, as a superuser and with the manual's roles; batches on a table without a key; a restore
without the confinement role; `uninstall` after it; and the remedy for a conversion to another role's domain. `check` now warns about a function that a confinement role runs.

With 0.4.0, the author's scenario for `ADD COLUMN` ran the function as `postgres`. Those for a table without an executor and for column privileges failed with it too, at a stop and at `check`.

## The owner of a schema

The owner of a schema is no controlling role. [Name guards](name-guards.md) keep it from replacing a table.

## Errors that the applier ignores

No rollback undoes `PREPARE`. `leave_executor` raised an error for a replaced statement, but `probe_rows` and `query_as_owner` ignored that error, and code that raised its own
error skipped the check. The monitor's connection then kept the owner's statement under one of its names. `TestProbeLeavesNoStatementOfAnOwner` showed the remaining statement in both cases.

An audit then found the same pattern in DDL that ignores a missing privilege, and in five PL/pgSQL handlers. Two rules now cover all callers:

- An error that reaches the client marks the connection, which looks for such statements before its next query and closes if it finds one (`sqlconn/replacedstatements.go`).
  A pipeline ends at any error anyway. This replaced the special case in `sequences`.
- A handler that catches an executor's error on the server calls `deallocate_replaced_statements`. No test provokes the five handlers of copies with such code.

Catching the error inside the executor would cover both, but costs a subtransaction for each call of the batch path. Random statement names do not help, because the owner can read `pg_prepared_statements`.
