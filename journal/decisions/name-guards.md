# Name guards: the owner of a schema

## Problem

The owner of a schema can drop any object in it. With `CREATE` on the database, which the database's owner has, it can also rename the schema. Either way it can give a table's name to a table with its own
functions. A superuser's table has no [executor](confinement-roles.md), and its statements find it by name. The [guard](outdated-models.md) followed a `COPY`, a `TRUNCATE` and the write of a partitioned table,
and a transaction with DDL had none. The script `schema_owner_replaces_table` showed the function running as `postgres`. A superuser's table in `public` of an ordinary role's database is such a table.

## Decision

A schema is *untrusted* if its owner lacks the applier's privileges. The model of a table lists the untrusted schemas of the table, its partitions and what they depend on, and those types, functions and operators.
`pgfanout.require_name` tests one entry. A table without an untrusted schema has the same statements as before.

| Statement | Protection | Cost |
|---|---|---|
| Row changes, validations, probes, conditions and counts | A literal in the clause that is analyzed last: `OFFSET`, the last `WHEN` of a `MERGE`, or `WHERE` | One evaluation for each analysis; the planner removes the clause |
| `COPY` | The same literal as its `WHERE`, which the server analyzes after it has opened the table | One evaluation for each `COPY`, and no round trip |
| `TRUNCATE`, DDL that evaluates expressions, the installation of a copy, rewrites, `repair` | `pgfanout.lock_names` locks the schemas and the table, and then tests the entries | One call, in the same round trip |
| The queries of copies on the publisher, and of `verify` on both servers | The schema's owner counts as an owner for `publisher.Confinement` | That of a confined query |

**Proof for the literal.** The server evaluates it after it has resolved the names. If each listed object still exists, none was dropped before the resolution, and their names are their trusted owners'.
If the schema's row has the `xmin` of the model, the schema has not been renamed and renamed back. Any DDL on the table or a schema makes the server analyze a prepared statement again.
A `GRANT` on the schema also changes that `xmin`, and costs one replay with new models. The transaction's own change of the row is accepted, or it would fail each time.

**Proof for the locks.** The table's lock excludes its `DROP` and that of anything it depends on. Since 15.20, 16.16, 17.12 and 18.7, `ALTER SCHEMA ... RENAME` takes an exclusive lock on the schema, and
`pg_get_object_address` gives any role a shared one. That is read in the source; a scenario shows the shared lock, but the packaged servers are older. They wait only for a lock on the catalog row. `FOR KEY SHARE` suffices,
because the name has a unique index, and it does not delay a `GRANT`. Only a superuser can take it, and does so only on those releases. A prepared `TRUNCATE` or schema change keeps it, so a `VACUUM FULL` of `pg_namespace` then waits for the verdict, and can delay that until it is canceled.

## Options

| Option | Result |
|---|---|
| Make the schema's owner a controlling role | Not built. A superuser's tables in an ordinary role's database would lose `COPY`, and their triggers their privileges. DDL has no confinement role, and would still be open |
| Lock the table and evaluate the guard before the first write of each transaction | Not built. It does not exclude a rename, and costs a statement for each table and batch |
| The same with the row lock | Not built for the stream. Parallel workers and prepared transactions would create a multixact for each transaction |
| Stop a role that is no superuser where another role can rename the schema | Built, and removed before it was merged. `GRANT ALL ON DATABASE` to an application is ordinary, and the database's owner had to be exempt, or nearly every such setup would stop. The source then showed that PostgreSQL has fixed the rename |

## What remains

- On the older releases, a role that is no superuser has no lock for which the rename waits: `RenameSchema` takes only `ROW EXCLUSIVE` on `pg_namespace`, and both a stronger lock and a row lock need privileges on that catalog.
  A rename between `lock_names` and the statement then still redirects it. A rename before that, and any drop, is detected.
- The statements of a confined table run in its executor without a name guard. If a third role owns the schema, its code can run as the table's owner, as in any statement of that owner.
- By reading, three intervals within one statement or between two remain, each of which needs a rename or a drop at that moment. The parser reads a literal of a user-defined type in a validated `CHECK` between that statement's first and last guard.
  `query_as_owner` describes the schema just after its caller has formatted the name. `lock_names` tests a partitioned table, but not a partition that was replaced since the model was read and that a schema change then names.

## Tests

With `needsNameGuard` disabled, the owner's function ran in all six cases of `TestSchemaOwnerReplacesTable`, and the replacement overtook the `ALTER TABLE` of `TestSchemaOwnerCannotRedirectDDL`.
All scenarios also ran once with an ordinary role as the owner of both databases, which makes `public` untrusted. That found that `uninstall` did not drop the new domain. Two scenarios saw the row lock in a prepared `TRUNCATE`,
and five had a publisher's role without `pgfanout_confined`. Nothing was timed.
