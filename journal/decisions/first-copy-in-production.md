# The first copy in a production setup

## Problem

A first copy loads staging tables in parallel, and is fast only if it then [swaps](staged-copies.md) all of them for the subscriber's tables. In release 0.4.0 any of these prevented that, and one backend
then inserted every row: a standby, `archive_mode`, an owner without `CREATE` on the schema, a foreign key, a trigger, a policy, a view, a dropped column, a partition, or a comment on an index.
Hardly a production schema has none. Freight with an ordinary owner ran at 0.57 times built-in replication, and one large table at about 1.

## Why all tables or none

A `REPEATABLE READ` snapshot from just before the commit finds a swapped table full, and an inserted one empty. These ways to mix the two, or to avoid the swap, were judged by reading and not built:

| Idea | Why not |
|---|---|
| `TRUNCATE` and `COPY FREEZE` for the other tables, which old snapshots also see | `COPY` cannot run in an owner's executor, or into a partitioned table. It would cover little that the swap now does not. |
| Exchange `relfilenode` and the TOAST links in `pg_class`, as pg_repack does | It keeps every OID and parses nothing. But it needs a superuser, so the swap by name would remain. A mistake corrupts the table, and the statistics counters stay with the old OID, so autovacuum would not set the visibility map. |
| Hold a lock across two commits | A crash or a standby has a gap between them. |

So the swap had to accept more tables.

## Decision

| Obstacle | Now |
|---|---|
| A standby or an archive | The [barrier](snapshot-barrier.md) already proves safety. With `hot_standby_feedback` it passes only after the standby's next report, which comes every 10 s by default. A copy waits for that from 4 million rows, where the mean wait equals the insertion. |
| An owner without `CREATE` | Only a role that is no superuser needs that privilege. |
| Foreign keys, triggers, policies, views | They are removed and restored from their definitions, and compared afterwards. A view selects NULLs in between, and so keeps its OID and its dependents. |
| A partition | It is detached, swapped and attached, which scans it once. The parent's schema change now follows the barrier, which commits whatever precedes it. |
| A dropped column | The staging table inherits the column positions of a temporary parent. |
| Any error of these statements | The rows are inserted. A first version listed the SQLSTATEs, and a bug in one `format` call then blocked the subscription. |

**Foreign keys.** No replicated row is checked against them, and a filtered slice can violate one. Validating took 0.43 µs of CPU a row in the one transaction (3 million rows, one run, on a busy machine), where
the whole copy has 0.31 µs at five times built-in. An earlier prototype that validated reached 620,000 instead of 1,000,000 rows a second. A superuser therefore adds the key as `NOT VALID` and sets `convalidated`, the only write of
`QueueFKConstraintValidation`. Other roles validate. Adding each key while its referencing staging table is empty would need no catalog update, but would load the tables in the order of their keys; it was not built.

**Confinement.** Restoring an object parses its text as the applier's role. The parser evaluates only the input of constants, which for an array or a composite type runs a domain's constraint. So a constant must be of a built-in or base type
or an enum, whose names are locked. A validation and an attachment need trees without user-defined functions. With either condition removed, the owner's function ran as the applier's role in `confinement_roles.txt`.

**Test.** With `minSwapSize` set to 0, so that every first copy and `resync` into empty tables swaps, the 248 scenarios whose names have leaf, view, foreign, policy, resync or parent passed.

## Roofline

10 million rows with a sequential key, 32 idle cores, `fsync = on`. Built-in replication took 15.5 s, so five times that leaves 3.1 s. With only the conditions removed, a copy took 5.0 to 5.7 s:

| Step | Seconds | Limit |
|---|---|---|
| Start: the store's installation, the session, the snapshot, the models | 0.4 | Hundreds of statements on new backends; none exceeds 30 ms |
| Load | 2.2 to 2.6 | 0.6 s of CPU on each of 16 backends of both servers. The disk wrote 2.2 GB/s with `O_DSYNC`, so WAL needs 0.4 s |
| Index | 1.9 to 2.2 | 1.5 to 2.6 s in SQL alone, with any of 3 to 15 workers and 128 MB to 1 GB. One process merges and writes it |
| `ANALYZE` | 0.27 | |
| The second session and the switch | 0.23 | |

| Change | Its own effect |
|---|---|
| 4, 8, 12 or 24 connections instead of 16 | Loads of 3.4, 2.5, 2.6 and 2.6 s |
| `fsync = off` | None. An earlier guess, that WAL's flushes limit the load, was wrong. |
| `wal_writer_delay = 10ms` on the server | **The load took 1.6 s.** Before, two thirds of the samples waited for `WALInsert`, `WALWrite` or `BufferContent`: while the WAL writer sleeps, the buffers fill, and backends write single pages under their locks. The copy now wakes that process with an asynchronous commit, which needs no setting. |
| `ANALYZE` of the last tables after the commit | 0.27 s here, and 0.1 s for small tables. It cannot run beside an index build. Readers lack statistics for that time, and with built-in replication until autovacuum comes. |
| `wal_compression = lz4` for the index | Within the variation |
| Planning the publisher's tables concurrently, opening its connections ahead, ranges of at least 4 MiB, one test of the store's functions for each session instead of two, and all workers for an index of 1 GB | Not timed separately. Traces on a busy machine showed 15 to 80 ms for each of the first four. |

## Result

[The manual](../../docs/performance.md#copies) has the runs. Tables with foreign keys reach 6.7 times built-in replication. **One table with a sequential key reaches 3.9, and misses the target of 5.**
Its fastest run took 3.6 s: 0.37 to start, 1.5 to load, 1.5 for the index, and 0.23 for the switch. The index is at the limit of SQL alone, and would leave 1.4 s for all else, so the load would have to reach
the 0.6 s of its CPU time. Its waits were not sampled again after the WAL writer was woken. With a foreign key's second index, the builds took 2.7 of 4.9 s.

**Small copies miss the target of 1**, at 0.92 for 600,000 rows on a disturbed machine. Release 0.4.0 took 3.5 s for them, and the current version 1.9. The loss that 0.4.0 added was not bisected, and a superuser's tables were not timed again.

About 690 further scenarios with `minSwapSize` at 0 found one older bug: a binary `COPY` needs a receive function for the columns that it does not list, too.

## Independent test

A model that had not written the code ran 76 first copies of 24,000 rows into PostgreSQL 18, under writes: 38 variants of a schema, each with a superuser's and an ordinary applier. The schema had an ordinary owner, a standby, an archive,
foreign keys, triggers, policies, grants, views, sequences and partitions. 24 copies swapped, 39 inserted, 12 stopped at a violated constraint as intended, and one needed a confinement role. Another 24 copies into PostgreSQL 15 all swapped, with transactions in doubt
and a kill of the applier, the relay or the subscriber in each, and ended with the publisher's rows. `pg_dump --schema-only` never changed, and no reader of the subscriber or its standby saw a part of a copy.

| Finding | Result |
|---|---|
| The swap lost the privileges and the comment of the table's row type, which `pg_dump` omits. | Such a table is no longer swapped. |
| A view, policy or partial index with `IN` on a `varchar` column, or with `BETWEEN ... AND ...`, prevents the swap, because its text changes when it is parsed again. So does `GRANT ... ON ALL SEQUENCES` with an identity column. | Only slower, and now in the manual. These are common, so the figures above hold for fewer schemas than their list of features suggests. |
| A violated check or unique index is reported with the name of the staging table or its index. | Not changed. The message also has the subscriber's table. |

**The update of `convalidated` stays.** With a filter that left 100 orders without their customer, release 0.4.0, the insertion of an ordinary applier and a superuser's swap all ended with a valid key and those 100 rows.
The stream checks no such key either. A validation would therefore only select the slower way to the same state, and leaving the key `NOT VALID` would change the schema. The swap marks only a key that was valid before.
P4 is unchanged: a foreign key whose triggers are enabled `ALWAYS` prevented the swap and stopped the copy, and violated checks, unique indexes and partition bounds stopped both releases.

## What remains

- A table that is published through its root, a materialized view, an identity column of a partition, or a function of a less privileged owner still sends all tables through one backend. So do more than 200 tables, and an `INSERT` in doubt.
- The fixed cost is spread over three sessions and the installation of about 60 tables. Continuing the first session for the switch would save about 0.15 s.
