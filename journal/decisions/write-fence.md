# The write fence of `promote`

## Problem

`promote` inferred from a time without commits that the publisher's writers had stopped. A job that connects every 45 s has no session, lock or
transaction between its runs, so no observation tells it from a stopped one ([the bug](../bugs/promote-ignores-writer-with-long-pauses.md)).
Release 0.4.0 searched the change log for earlier pauses and waited twice as long, up to 30 s. That only moved the limit, needed the operator's
credential, and lengthened the outage of each cutover. The search is deleted.

## Options

| Option | Result |
|---|---|
| A longer quiet period | Any finite period accepts some live writer. |
| A lock | It ends with the command. |
| `REVOKE`, `default_transaction_read_only` | Neither follows a row filter, so promoting one warehouse would stop all regions. Neither stops an owner or a superuser. |
| A `CHECK ... NOT VALID` constraint | It needs `ACCESS EXCLUSIVE`, does not see `DELETE`, and subscribers follow some constraints. |
| `ENABLE ALWAYS` triggers | Chosen. An earlier experiment had shown on 15 and 18 that they reject inserts, moves, deletes and `TRUNCATE`, also in the replica role. `TestPromoteFencesExactlyTheSlice` repeats that. |

The 3 s without a commit remain, but prove nothing. They keep a mistaken `promote` from rejecting the writes of a running application.
The proof is that `CREATE TRIGGER` awaits each earlier writer of its table, and that the relay then confirms no later transaction of the slice.

## The row filter as a condition

A `WHEN` condition needs `new.` or `old.` before each column, and `pg_get_expr` prints bare names. Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Evaluate the filter in the function, over `(SELECT NEW.*)` | Each row of every other region would queue an event and call PL/pgSQL. A later rename of the column would fail their writes. |
| An SQL function with the columns as parameters | Its parameters lose the columns' collations. |
| `EXPLAIN VERBOSE` over an alias | The planner removes `COLLATE`. |
| `pg_get_viewdef` of a temporary view | It needs DDL merely to print the fence, and text surgery anyway. |
| Print under `quote_all_identifiers`, and prefix each identifier that is no type, function or collation | Chosen. Either kind of mistake makes `CREATE TRIGGER` fail, so none can change the condition silently. |

## Locks

`CREATE TRIGGER` needs `SHARE ROW EXCLUSIVE`, and other regions' writers queue behind that request. Each table has its own transaction, whose `LOCK` is canceled after 500 ms.
That is `statement_timeout`, because `lock_timeout` would apply to each partition anew. The time to create the triggers on a root with thousands of partitions is not bounded, and was not measured.
After a timeout the command watches `pg_locks` until those holders have ended, instead of queueing again.

A prepared transaction keeps its locks, so one of any region on a table of the slice delays the fence until its verdict. With thousands always in doubt, the coordinator must pause.
No DDL that rejects rows needs a weaker lock.

`DROP TRIGGER` needs `ACCESS EXCLUSIVE`, so a long reader could keep the partial fence of a refused promotion in force. Replacing the function's body needs no lock on a table, and comes first.
Creating the function empty and arming it last was considered: a transaction that already holds its lock could then keep the cached empty body.

## Choices

- A refusal removes only a fence that the same run has created. An administrator's fence stays for the next attempt, and `check` reports it.
- The printed SQL drops and creates the function, so that the superuser owns it. pgfanout's role could otherwise replace code that runs as every writer.
  As the schema's owner it can still drop the function, which drops the triggers without owning their tables.
- `--force` creates no fence. Its users include those who split off a copy while the publisher continues.
- Unpublished actions stay permitted, such as the publisher's deletes behind an insert-only archive.
- A table that enters the publications after the promotion has no fence. It never was part of the promoted database.

## Independent test

A model that had not written the fence promoted one freight region beside two others and `analytics`, under load with prepared transactions. Nothing failed or was copied.
It also ran the printed SQL under load on PostgreSQL 15 for the minimal role, ended `promote` with SIGTERM and SIGKILL between two tables, and ran `resync --force`, a second promotion, and `uninstall` beside a dropped subscription.
After SIGKILL a partial fence rejects writes while the subscription streams; the error and `check` name the remedy, and the next `promote` completes it.

| Found | Change |
|---|---|
| Without `publish_via_partition_root`, only the existing leaves had triggers. A job that creates its next partition and writes through the parent lost those rows silently. | The row triggers of an action are on the highest parent that publishes it. |
| A subscriber from `pg_dump --schema-only` of the fenced publisher stopped in its copy. `check` did not report that fence, and the manual ran the hint on the publisher. | `check` reports it, and the hint names the database. A fence that tests its cluster's identifier would vanish in `pg_upgrade`, so it was not built. |
| `commands/promote_waits_after_its_checks.sh` had to observe a query and stop the process within 3 s. | The publisher blocks that query until the script continues. |
