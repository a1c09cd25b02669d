# Lock conflicts with prepared transactions

## Problem

The applier assumed that an entry needs no lock that it did not have on the publisher. That is false for a changed column list, `DROP INDEX
CONCURRENTLY`, a renamed schema or root, a new partition, and any trigger of the subscriber. The entry then waited for a prepared transaction whose
verdict was behind it, permanently. Four kinds of DDL had workarounds: a copy, a renamed partition, `NOWAIT`, and an omitted lock that violated P2.

## Options

| Design | Result |
|---|---|
| Predict the locks of each kind of DDL | Rejected: that is the list of workarounds, and it cannot cover triggers. |
| Roll back all prepared transactions before any DDL | Kept as the third attempt, and for copies. With 5,000 prepared, a copy that rolls back and prepares all took 4.2 s. |
| Roll back from another connection while the entry waits | Not built. The entry's record, which lists the prepared transactions, may already be in the pipeline. |
| **Cancel the wait, and roll back its blockers in the next recovery** | Chosen for DDL. It costs two reconnects, starts from the stored state, and needs no new stored field. |
| The same for rows | Rejected: every commit would become visible while a transaction in doubt is not prepared. |
| **Stop until the relay has the verdict, then defer the transaction** | Chosen for rows and PREPAREs. Two transactions that exclude each other cannot both be prepared, so nothing else keeps P3. |

A duplicate under a deferrable unique constraint stays a conflict. Deferring the prepared transaction only moved the stop to it.

## What else had to change

- **Retention.** Any pending PREPARE can be requested again, so `restart_lsn` stays at the oldest. A transaction that is never resolved now counts
  against `max_slot_lag`, as it always did with `two_phase = false`.
- **A PREPARE is sent again under a later schema.** Its enum and composite values are converted by OID and field index. The first random
  rounds showed that its own DDL was outdated too: it created a partition in a schema that had been renamed. It is now merged with the
  committed changes (`schema.Change.Rebase`). After that, 190 random cases with 423 rollbacks passed.
- **A prepared `ATTACH PARTITION`** does not lock the parent, because that would block readers and the stream until the verdict. No other
  connection can take the lock at the verdict, since it conflicts with the prepared one. The transaction is prepared again with it.

`testbed compat --pending` fails on 59b1c9e in both rounds that were run, and the campaign's `attach-beside-prepared` in its second round.

## Waiting for readers

`lock_timeout` would make DDL lose its position in the queue even if nobody waits behind it, and never pass queries that overlap. The
lock watcher withdraws the request only if a query has queued for 250 ms. One long report keeps that timeout, and changing holders double it up to 8 s.
Queries that always overlap and last longer than that keep the DDL waiting, which `status` reports.

## Recovery with many prepared transactions

The planner has no statistics on `pg_locks`, and joined it to `pg_prepared_xacts` in quadratic time: with 5,000 transactions recovery exceeded its
30 s timeout forever. The rows are now filtered in SQL and grouped in Go. On a machine with a load average of about 50:

| Prepared | 1,250 | 2,500 | 5,000 | 10,000 |
|---|---|---|---|---|
| `BenchmarkListOwnTransactions` | 16 ms | 19 ms | 43 ms | 73 ms |

From the start of the process to the first new row took 103 to 144 ms with none, and 225 to 368 ms with 5,000 that had each written four tables.

## The server's deadlock detector

`FindLockCycleRecurse` in `deadlock.c` appends each holder of a conflicting lock to `visitedProcs`, which has `MaxBackends` elements and only an `Assert` as its bound. Prepared transactions are holders but no backends.
The search runs once in every backend that has waited for `deadlock_timeout`, and follows the queue, so a reader behind a waiting `ALTER TABLE` overflows its own array too. An overflow need not crash at once.

An independent test reached such a wait in four ways. The lock watcher cancels no wait while a running process also holds the lock, so followed DDL, `TRUNCATE` and a copy each waited without a limit.
The write fence set `deadlock_timeout = 100ms` on the publisher, and then waited for 500 ms. With 5,000 prepared transactions on PostgreSQL 18.6, an added column ended the subscriber's
backend with SIGSEGV, and `promote` the publisher's. Neither happened after the fix, also with the applier paused during its wait.

| Option | Result |
|---|---|
| A long `deadlock_timeout` in pgfanout's sessions | Rejected. It needs a privilege, and does not protect the queries that queue behind the request. |
| The watcher cancels earlier | Rejected. A paused or killed applier cancels nothing. |
| `lock_timeout` in all sessions | Rejected. Batches wait for each other on advisory locks, and only the deadlock check cancels an autovacuum. |
| Release all prepared transactions before any DDL | Rejected. That costs 4 s for each `TRUNCATE` of an unrelated table. |
| **`sqlconn.LimitLockWaitsSQL`: a quarter of `deadlock_timeout`, only while an overflow is possible** | Chosen. A timeout counts as a conflict with unknown blockers, so the third attempt releases all and waits as before. |

Two cases remain. A query that has queued for exactly `deadlock_timeout` behind an entry's *granted* lock can run its check during that entry's short wait for a second table; only `NOWAIT` would exclude that,
and followed DDL has no such option. The swap of a copy and the upgrade of an earlier release's tables have fixed timeouts of 100 and 250 ms, which assume a larger `deadlock_timeout`.

A review of that limit held a reader's lock for 15 s against a followed `ALTER TABLE` and a `TRUNCATE`, with `max_connections = 60`. With no or three prepared transactions, no wait was limited.
With 100 of another application, the applier made 11 to 15 attempts, none with a deadlock check, and continued within 1.8 s of the reader's commit. Such attempts cannot cancel an autovacuum, because the applier cannot release those transactions.

## A second independent review

Twelve kinds of prepared DDL were each followed by rows, DDL or a copy of other tables: live, after a restart, and in a backlog. All 108 cases passed. Another
38 combined prepared transactions with the subscriber's own triggers, indexes, foreign keys and maintenance, with `resync`, and with missing schemas and types.
The simulation ran beyond its earlier 50,000 seeds.

| Found by | Defect | Fix |
|---|---|---|
| Seed 172581 | **A commit was lost.** A failover left a deferred transaction in doubt, which discarded the due verdict, but transactions stayed withheld for that verdict. Its own transaction was then withheld too, and the verdict had no effect. | Both are discarded together, and the verdict of a released transaction requests its PREPARE. |
| Seed 34434 | A crash of the subscriber moved the position back from a due verdict, to DDL that needed that transaction's locks. The session restarted without end. | Any other new entry discards the due verdict. |
| `VACUUM FULL`, `REINDEX` | Every prepared transaction locks `pgfanout.markers`. The command waited for them, and recovery read that table before it looked for waiting DDL. The stop was permanent. | Recovery releases them first. The first version then ran an announced verdict while they were not prepared (seed 16832). |
| Known | Only the process remembered that a transaction had been rolled back for a later commit. After a restart it was prepared again for its rollback, and conflicted with that commit. | The records have the state *preempted*, which replaces a map. |
| A renamed schema, a new field | The stream omits DDL on an object that only a prepared table uses. The table committed under its former name or type, and its next row stopped the subscription. | The verdict compares a digest of those objects, and otherwise requests a copy. |

Three findings remain:

- A prepared `ADD COLUMN` whose composite type gets a field before the verdict stops the subscription until the subscriber's type has it too. The verdict does not describe an added column.
- Two transactions in doubt that both need the same missing schema or type exclude each other. The subscription is `blocked` until one has its verdict.
- If a unique index that only the subscriber has rejects a late or repeated PREPARE, that is a conflict even if its verdict is a rollback. Dropping every rejected PREPARE
  with such a verdict would need no stored state, but would also hide a missing row.
