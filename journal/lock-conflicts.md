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
