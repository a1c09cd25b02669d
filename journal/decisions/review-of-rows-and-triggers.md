# An independent review of rows, triggers and their parallel plans

## Findings

| Case | Before | Now |
|---|---|---|
| A trigger is enabled, and 100 transactions follow at once | It observed 3 of them, as the applier's role | Every plan fails if its table has an unknown trigger |
| A trigger ends with `SET session_replication_role = DEFAULT` | Ordinary triggers changed all later rows of that connection | The setting is restored after each statement with a trigger |
| The owner's trigger writes a table with a policy | Blocked, because `row_security` was off | It is on for such statements, if the database has a policy |
| Deferred triggers of several owners in one transaction, on PostgreSQL 15 | All ran as the last table's owner | They run as the applier's role |
| `DEFAULT ('now'::text)::timestamptz` | 50 transactions became one, since the cast names no function | Treated like a function that observes its transaction |
| The owner lacks `USAGE` on the schema of a column's type | Blocked without a remedy | The stop has the `GRANT` |

Found by reading, and not reproduced:

- An UPDATE of a partitioned table with an AFTER trigger and a `GENERATED ALWAYS` column took a row in its snapshot for a changed one,
  although a local session could have deleted it.
- The lock that proves a row before a BEFORE trigger accepted one in a partition that had just been detached.
- The low fillfactor stayed through a bulk load or a copy, and a swap passed it to a table whose OID was not recorded. Overlapping short prepared
  transactions could also cause it, although they leave few dead versions.

## Noticing a trigger

A query of `pg_trigger` in each batch would lie between two commits, and would not see DDL for whose lock a later statement waits. The
planner already reacts to that lock: it plans again. So the first parameter of each statement is wrapped in a call that is declared immutable,
which the planner evaluates and removes. A COPY has it as its WHERE clause. It examines only the relation that the statement names, so a
trigger on a single partition can still go unnoticed until the next catalog check, as can a new default.

## A trigger can regain the applier's role

`RESET ROLE` in the owner's trigger made it the superuser. Built-in replication prevents that with a security-restricted operation, which
no SQL command starts around INSERT, UPDATE or DELETE. `SET SESSION AUTHORIZATION` can be reset too. A `SECURITY DEFINER` function forbids both, but
not `DEALLOCATE` and `PREPARE`, with which a trigger can replace a later statement of the applier. [Executors](confinement.md) later closed both.

## Cases without a finding

- Triggers that update a row which a later commit or PREPARE changes, or which overlapping prepared transactions share; triggers with
  `coalesce_resolved_prepares`; triggers that change `search_path`, `DateStyle`, `IntervalStyle` and `TimeZone`.
- Logs of a copy that fails on `NOT NULL`, a range or a `CHECK`.
- Rows that are written and deleted in one batch, against a local key, a domain, a generated column and a missing partition.
- Two levels of hash partitions with mixed moduli, negative and widened integers, dates, a domain, non-ASCII text, and moving rows.
- Two fault campaigns (seeds 7101 and 7102) with 202 faults, of which 114 terminated single backends of an applier, and 135,501 prepared
  transactions. How often their backlogs used the flush worker and groups of PREPAREs was not counted.
