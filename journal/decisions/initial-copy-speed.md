# Speed of the initial copy

## Problem

`testbed bench copy` (1.73 million rows in three freight tables, 132 MB as binary COPY) ran at 0.4 to 0.7 times
built-in replication; the target is 2. Built-in replication copies two tables at once and commits each
separately. A pgfanout copy is one transaction, so that no snapshot sees a part of it, and a transaction has
one backend.

All figures are from PostgreSQL 18 on a shared 32-core machine with a load average of 80 to 320. CPU times
vary by about 15% there, and wall times by much more.

## Bottleneck

The subscriber's backend used 4.1 to 5.3 s of CPU, and was waiting for the applier in 4 of 222 samples. The
publisher's backend (1.0 s) was blocked on its socket in 172 of 233. The applier used 1.8 s. So neither the
relay's conversion nor the applier limited the copy, and the relay is unchanged.

## Options, prototyped in SQL

One backend loaded the same rows from files. Each figure is one run, in CPU seconds of that backend.

| Option | CPU | Result |
|---|---|---|
| Binary COPY, primary keys maintained | 4.0 and 4.6 | The previous design, at its roofline. |
| Text COPY, keys maintained | 4.7 | What built-in replication divides between two backends. |
| `TRUNCATE` and `COPY FREEZE`, keys maintained | 4.7 | No gain, and older snapshots would see the rows. |
| Load unlogged staging tables in parallel, then `INSERT ... SELECT` | 3.8 for the last step alone | No gain. Renaming the staging tables instead would break views, grants and foreign keys; not built. |
| Rows sorted by key on the publisher, keys maintained | 3.2 | Needs no lock or ownership, but raises the publisher's CPU from 1.0 to 1.8 s, on tables that are already 99% in key order and cached. |
| Binary COPY without indexes | 1.1 | The roofline of one backend. |
| **Drop the keys, COPY, add the keys** | 1.1 + 0.7 | Chosen. The build takes 0.82 s of wall time with the default parallel workers, and 1.18 s without. |
| Clear `pg_index.indisready`, COPY, `REINDEX` | 1.3 + 0.6 | As fast, keeps the OIDs and blocks readers only from the `REINDEX`, but is an unsupported catalog update that needs a superuser. |
| One transaction for each table | | Not built: two commits are not atomic, even if both were prepared. |

Maintaining an index costs about 1.7 µs a row, and building it 0.4.

## What was built

1. After 20,000 consecutive rows into a table that was empty, the copy drops its plain B-tree indexes, and
   creates them after the table's last row (`internal/apply/target/drop_indexes.sql`). DDL is transactional, so a
   crash restores the old indexes. An index with any property that `pg_get_indexdef` omits is kept rather than
   reproduced. Expression indexes are kept because a build evaluates them under another `search_path` from
   version 17.
2. INSERTs into one table at the start of a part bypass the planner, which hashed and tracked each key. Large
   transactions use this too. They never drop an index, since a prepared one would keep the lock.

Three alternating runs each, from the applier's start until the rows are visible:

| Version | Wall time, s | Backend CPU, s | Applier CPU, s |
|---|---|---|---|
| Before | 5.8, 5.0, 4.5 | 4.9, 4.5, 4.3 | 1.9, 1.8, 1.8 |
| With 1 | 3.8, 3.1, 2.5 | 2.1, 2.2, 2.2 | 1.8, 1.8, 1.6 |
| **With 1 and 2** | 2.7, 2.6, 2.3 | 2.2, 2.3, 2.1 | 0.7, 0.7, 0.7 |
| Also parts of 16 MiB instead of 2 | 2.1, 2.3, 2.4 | 1.8, 2.0, 2.1 | 0.9, 0.9, 0.9 |

Larger parts were not adopted: about 10% does not justify eight times the buffers for wide rows.

`testbed bench copy --repeat 5 --publisher-setting synchronous_commit=off` then gave 738,566 rows/s (596,560 to
816,131) against 544,453 (504,465 to 595,486) for built-in replication: **1.36x, so the target is missed**. Twice
built-in would be 1.6 s, which is below the 1.8 s that one backend needs for the rows and the builds.

## Costs and limits

- Readers of a table whose indexes were dropped wait until the copy commits. The table was empty, so they lose
  no rows, but built-in replication does not block them.
- A table that has rows, or that the role does not own, is copied at the old speed.
- The rebuilt indexes change the table's fingerprint, so the applier reconnects once after such a copy.

## A wrong guess

The first copy of each benchmark run starts 1.3 to 3 s late, which looked like a wait in the snapshot protocol.
Later copies start within 60 ms. The relay is new then, and first reads the 550 MB of WAL since the publisher's
last checkpoint. That run is included above, as the slowest; in one single-run benchmark it gave 0.79x.

## One large table in a staged copy

[Staged copies](staged-copies.md) replaced the design above, and raised the target to 5. `testbed bench copy-large --scale 0.5` has 10 million rows
with a sequential key. Its roofline was measured without a publisher, relay or applier: 16 backends load 32 local binary files into a table without
an index, and `CREATE UNIQUE INDEX` follows. These runs alternated on 32 idle cores, with PostgreSQL 18 and `fsync = on`.

| Design | Seconds | Ratio of the median to built-in |
|---|---|---|
| Built-in replication | 15.2, 19.7, 15.6 | |
| Roofline, six runs | 4.5 to 6.1, median 4.7: 2.6 for the rows and 2.1 for the index | 3.3 |
| **The present design** | 6.6, 5.2, 5.2 | **3.0** |
| 448 instead of 256 MiB for the build | 4.8, 5.5, 5.0 | 3.1 |
| The index exists during the load, so no phase is serial | 14.7, 15.1, 15.0 | 1.0 |

**The target is missed, at 90% of this roofline.** It would leave 3.1 s for both phases. The load took as long on 8 cores as on 32, and an unlogged one
half as long, which points to WAL. The larger sort gains less than the variation, and would leave little of the 512 MiB that all backends may use.

These ran on 8 cores, where the present design itself varied between 5.5 and 13.8 s:

| Design | Result |
|---|---|
| No `ANALYZE` before the swap | 0.1 to 3.5 s faster in five pairs, but the first contender of a run is usually the slowest. The statement alone takes 0.7 s. Not adopted, because readers would find a table without statistics. |
| 4, 6 or 8 connections instead of 16 | Six seemed 32% faster in three runs, and a profile showed contention for a lock in the kernel. That was a wrong guess: in three further runs the medians were 5.7, 6.1 and 6.7 s against 6.0. |
| An unlogged table and `SET LOGGED`, in SQL only | The load takes 1.5 s instead of 3.3 to 4.7, and the conversion 11.5 to 12.9. |

[The first copy in a production setup](first-copy-in-production.md) has since found the cause of that wait for WAL, and moved `ANALYZE`.
