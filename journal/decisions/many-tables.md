# Many tables and partitions

## Problem

About 200 ms passed between an applier's start and its first verdict with four tables. Loading one definition
scanned all of `pg_attribute`, so a start was at least quadratic in the number of tables, and nothing had been
run with more than a few.

The trial: PostgreSQL 18, `fsync=on`, 16 shared cores; 2,000 tables of 20 rows with a primary key, a second
unique index and a CHECK, and one table of 100,000 rows in 1,000 partitions. The load is `pgbench` with one
UPDATE of a uniformly random table, the worst case for every cache. Lag is the time until a row that is written
then becomes visible. Other jobs shared the machine; a single figure is a single run.

## The catalog queries

`attrelid IN (SELECT ... pg_partition_tree($1))` became a hash join above the filter, so three subplans ran for
every attribute of the database. Rewriting the joins until the planner agrees would depend on the catalogs'
statistics, which in a new database describe an empty one. Instead the first query returns the partitions as an
array, the others use subqueries in place of joins, and the transaction has the writers' planner settings, so
each plan is made once.

| One freight table, three connections, ms | First load | Later loads |
|---|---|---|
| Before | 80 to 135 | 61 to 122 |
| After | 16 to 22 | 1.6 to 2.8 |

A recursion over `pg_inherits` replaces `pg_partition_tree`, which locks every partition. The periodic
fingerprint query takes 69 ms for these tables; its interval is 50 times its duration.

## The first change of each table

Fast queries were not enough. The first change of each table drained all jobs, made a dozen round trips and ran
as a transaction of its own, so for the first 2,000 tables of a session nothing was batched.

1. Load all recorded tables at the start. Every restart and replay would pay for all tables, used or not, and a
   model could be older than the DDL that its descriptor needs. Not built.
2. Keep the models across sessions and compare fingerprints. That does not help a killed process, and the
   fingerprint omits privileges and types, which a new session must read again. Not built.
3. When a descriptor has no model, read the definitions of all descriptors in the received buffer in one
   pipeline. A table that the store already records, with the same columns, joins the open batch. Chosen: a
   backlog brings hundreds of descriptors in a buffer, and no model is older than its descriptor.

| Lag in seconds, with the new queries in both | Before | After, three runs |
|---|---|---|
| Restart, one transaction on all tables | 5.6 | 1.5 to 1.8 |
| SIGKILL of the applier at 5,000 txn/s: a row written at once | 1.3 | 0.8 to 1.7 |
| ... the next row, which is behind the backlog | 13.3 | 1.6 to 2.5 |
| SIGKILL of the relay, the worst of three rows | not measured | 1.2 to 2.1 |
| Steady state | 0.04 | 0.05 to 0.09 |

Reading ahead has a trap: `pg_get_expr` locks its table, which a prepared TRUNCATE may hold until a verdict that
is later in the same buffer. The prefetch therefore has a `lock_timeout` of 1 ms, after which each table is
loaded at its first use.

## Commands

- `verify` waited for the subscriber before each table, about 110 ms each: 232 s. Only a recheck needs the
  position, and it waits itself. With one wait at the start, two runs took 14 and 16 s.
- `--create-tables` and `resync --table` fenced the applier and rewrote its state for each table, and now do so
  once. Not timed. The relay's log record of a copy listed all 2,001 names, and now lists 20.
- Left alone, because they are linear: `check`, 3.7 s without the subscriber's tables and 7.3 s with them;
  creating and copying, 11 s; `ADD COLUMN` on all tables, 13 s, since each `Fill` is applied alone.
- A first guess blamed the relay for those 13 s, because `State.Apply` copies the map of all relations. It is 7%
  of the relay's profile, and 2,000 `DROP COLUMN` transactions passed in 1.1 s.

## What remains: plans for each table

Each writer connection plans each table's statements, and discards all of them above 2,000. This load needs
4,000, so planning took 82% of the subscriber's time in `MERGE`, and a backlog of 40,000 transactions took 1.6 to
5.4 s. The limit was kept because a backend already reached 92 MiB of private memory, and there are up to 32.

## Hot rows in partitioned tables

A `ctid` does not select a partition, so partitioned tables had no backward scan
([scale-scenarios.md](scale-scenarios.md)). But a unique key contains the partition key, so
`key = value AND ctid = (...)` is pruned at run time to one TID scan. Microseconds for a MERGE in a PL/pgSQL loop,
forward and backward; three runs with 3,000 versions of each row, and one without:

| Partitions | Rows | No old versions | 3,000 versions, forward | 3,000 versions, backward |
|---|---|---|---|---|
| 4 | 1 | 33 and 31 | 157 to 173 | 36 to 52 |
| 4 | 8 | 79 and 111 | 1,105 to 1,403 | 413 to 597 |
| 64 | 1 | 41 and 64 | 100 to 173 | 63 to 130 |
| 64 | 8 | 569 and 817 | 858 to 1,734 | 645 to 1,039 |
| 1,000 | 1 | 378 and 839 | | |
| 1,000 | 8 | 17,343 and 52,363 | | |

The server initializes a scan of every partition for each statement, and the subquery doubles them. The backward
scan was adopted up to 64 partitions, where it won five of six comparisons. With 1,000 partitions on the
subscriber, the forward scan held 5,000 txn/s at a lag of 0.07 to 0.12 s, after 0.46 s for the first plans.

## Schema changes and first changes

Each schema change visited all cached models, and the first change of a table searched all recorded tables and columns. Both now use
an index. The subscriber's statistics then showed two further scans for each schema change, of `pg_index` and of the schema's rows in
`pg_depend`: 5.4 and 2.2 million index entries for creating and altering 600 tables. The first is gone, and the second remains outside the schema `public`.

## One statement for a table's INSERTs and UPDATEs

`tables_2500` reads definitions for 0.7 of its 3.4 s. For the rest, the two backends that the memory limit permits execute one statement for each row.
A MERGE with arrays for both kinds should have needed a fourteenth of the statements and one plan instead of two, and was expected to gain a third.

| 8 cores, alternating runs | Thousands of txn/s | Private memory of the backends, MiB |
|---|---|---|
| A statement for each row | 20.6, 23.7, 22.5, 23.9 | 376 |
| One MERGE for each table | 24.8, 23.2, 23.8, 27.4 | 423 |

A second machine gave 27.8, 31.7, 30.6 and 32.5 against 30.0, 34.2, 32.9 and 33.2, and 17.4 to 22.3 for built-in replication, which had reached 30.4 in a single
earlier run. The medians gain 5% to 6% and the ranges overlap, which does not justify an eighth more memory.
It is the commit "Mix a table's INSERTs and UPDATEs among thousands of
tables", and the next commit removes it.
