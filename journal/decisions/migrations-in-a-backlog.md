# Migrations and copies in a backlog

With two migrations a second, a [review](review-of-prepared-transactions.md) saw a backlog take 22 s, against 11 s for 59b1c9e.

## Counts

`testbed faults record` ran for 25 s at 1,000 transactions a second, without freight, while the applier was paused. Each cell has three seeds
for the catch-up of one subscriber. The three builds ran side by side on a busy machine, so the durations are rough.

| | 59b1c9e | Before | With early locks |
|---|---|---|---|
| Statements, in thousands, with those of the checker | 55, 53, 49 | 55, 50, 49 | 54, 52, 53 |
| Failed batches | 1, 1, 1 | 1, 1, 1 | 1, 1, 1 |
| Further restarts, each with a rollback | 0, 0, 0 | 2, 1, 2 | 0, 0, 0 |
| Writer connections opened | 40, 25, 17 | 80, 53, 89 | 43, 31, 49 |
| Plans | 1,756, 1,317, 1,162 | 3,159, 2,741, 3,319 | 2,244, 2,000, 2,492 |
| The subscriber's CPU seconds, with the checker's readers | 10.2, 10.2, 6.9 | 11.4, 10.3, 8.7 | 9.2, 10.4, 7.8 |
| Seconds | 5.7, 8.2, 4.2 | 8.1, 8.6, 5.5 | 7.2, 8.9, 5.1 |

The factor of 2 did not recur. Additional catalog queries for each DDL statement were a wrong guess: the number of statements is unchanged.
Two differences were found, and a part of the additional plans remains unexplained.

- Each committed prepared transaction with a new partition restarted the applier's session, to be prepared again with its parent's lock. That replaces
  about 30 backends with their caches and plans.
- One subscriber of the campaign has the default `pg_current_xact_id()`, so its transactions are no longer combined: 12,428 commits against 1,704,
  and 5.4 s against 3.1 s, in one run. That is intended, and independent of migrations.

## Early locks

A PREPARE with DDL takes the parent's lock at once if its commit is in the applier's receive buffers. A prepared `ATTACH PARTITION` did not have that
lock on the publisher, so an entry in between can conflict with it. The first such conflict or stop releases the transaction, and ends early
locks for that process. A transaction that really is in doubt still costs a restart at its commit.

| Option | Result |
|---|---|
| Search only the current buffer for the commit | Left 2 restarts of 7 in three runs |
| Lock whenever the relay has the verdict | Not built: readers would wait while any length of backlog is applied |
| Treat a conflict with an early lock as contention | Not built: the process would never group PREPAREs again |
| Queue a second connection's lock request at the verdict | Not built: recovery runs announced verdicts without it |

## Copies

A Copy entry is at its snapshot's position, behind the whole backlog. Any restart before it took a new snapshot, and so moved it to the new end.
A restart, failed batch or lock timeout before the Copy entry now keeps the snapshot. The relay and the applier validate the staged rows in each
session as before. A failed connection still takes a new snapshot, and so do a further pending copy and DDL that outdates the table.

A subscriber that was slower than its publisher received 20 prepared `ATTACH PARTITION` transactions that each cause a restart, five of them as a backlog.
Before, the table was staged 21 times and installed after 35 s, when the load had ended. Now it is staged once, and installed after 11 s, under load.
