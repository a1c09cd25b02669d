# Triggers and defaults on a subscriber

## Problem

A batch merged many of the publisher's transactions, so a trigger that acts once for each transaction lost versions. Triggers also
inherited the writers' planner settings and role. Whether their changes could share statements was decided by regular expressions on
their source, which could not see what the transaction means to them.

## Decision

No catalog field tells whether a volatile function observes its transaction. So every transaction that fires a trigger is a batch of
its own. So is one that evaluates a default which calls anything but immutable functions and a list of built-in ones. `now()` is the start of
the transaction, so it is not on that list, but [its value can be computed](time-defaults.md). The events of a trigger are in the catalog, so a table
with an UPDATE trigger still batches its INSERTs.

The connection changes its planner settings only when the next statement needs others. The waits of the commit protocol then cached a
sequential scan of `pgfanout.positions`, so they disable that for their own duration.

`SET ROLE` surrounds each statement. A copy calls `set_config` inside its statement instead, after the privilege check on the staging table.
Neither confines the trigger, so a less privileged owner gets an [executor](confinement.md) instead.

## Speed

**The target, the rate of built-in replication, is missed.** A stream of such transactions is serial in both systems. Built-in replication
calls the executor directly, and stores its position in the commit record. The applier needs an SQL statement for each row, and one for the position.

Thousands of txn/s of `subscriber_audit` on 8 cores, in alternating runs:

| Design | First series | Second series |
|---|---|---|
| BEGIN, record, MERGE and COMMIT, 12 transactions in a run | 21, 27, 24 | 24, 21, 18, 24 |
| ... with `COMMIT AND CHAIN` | | 23, 19, 19, 23 |
| ... and 64 in a run | | 32, 23, 22, 31 |
| A temporary procedure that commits in a loop, 12 in a call | 20, 19, 22 | |
| ... 64 in a call | 22, 22, 23 | |
| ... and `FOREACH` in place of subscripts | | 33, 27, 23, 25 |
| Built-in replication | 50, 37, 33 | 42, 48, 48, 32 |

Only the longer runs were kept, with 60 transactions. The guess that the procedure would halve the cost came from a DO block with constants: 15.6 µs for the
UPDATE, its trigger and the commit, and 24.7 µs with the record, against about 45 µs for four messages. But each commit discards the procedure's
expression states, and a call costs over 100 µs. With five rows in a transaction it gained 12% (7.2, 8.9 and 7.3 against 6.4, 8.1 and 6.3;
built-in 9.7, 11.8 and 9.3), and with 200 rows nothing. It is commit 935dc1d, and the next commit that changes `encoder.go` removes it.

With the record, even that DO block only equals the 20 to 31 µs that built-in replication took on the other machine. A sequence could hold the
position almost without cost (15.5 µs), together with an XID whose status tells whether the transaction committed. It was not built: a
dump would contain a position that its rows have not reached, and the status of an old XID is discarded.

Before the longer runs (4301538), on 32 cores with 60% of each backlog:

| Workload | 59b1c9e | After | Built-in |
|---|---|---|---|
| `subscriber_audit` | 44, 48, 47 | 13, 12, 13 | 32, 29, 31 |
| `subscriber_timestamps` | 107, 105, 95 | 15, 14, 13 | 41, 26, 40 |
| `replica_trigger`, where 1% of the transactions fire one | 152, 159, 165 | 117, 112, 108 | 31, 27, 37 |

With them (0c1ee1a), on 8 cores:

| Workload | pgfanout | Built-in | Ratio of the medians |
|---|---|---|---|
| `subscriber_audit` | 30, 31, 32 | 61, 45, 49 | 0.64x |
| `subscriber_timestamps` | 28, 32, 33 | 33, 46, 60 | 0.70x |

A trigger can write a row that a later batch has already locked. Making all later batches wait, on one worker, halved `replica_trigger` (50 against 104, one run), so
they do so only after a failure.

## Why neither fewer statements nor more connections reach the target

In a profile of `subscriber_audit`, the backend took 44 µs of CPU for a transaction and the built-in worker 28 µs. Both profiles are flat.
A client then sent the applier's messages for one UPDATE of a uniformly random row with that trigger, without relay or planner. Microseconds for a
transaction on 8 cores: the median and the quartiles of 21 alternating runs of 600 transactions.

| On one connection | µs |
|---|---|
| BEGIN, record with its advisory lock, MERGE, COMMIT | 53.5 (48 to 59) |
| `COMMIT AND CHAIN` | 52.2 (50 to 56) |
| ... and no advisory lock | 52.5 (49 to 57) |
| ... and the record as a CTE of the MERGE | 49.8 (45 to 55) |
| ... and no record at all, which violates P1 | 43.1 (39 to 46) |
| ... and an UPDATE that ignores a missing row, which violates P4 | 40.9 (36 to 42) |

Even the last saves 24%, where equality needs 45% (20,100 against 36,800 txn/s on that machine). A table of records without an index saved
about 2 of 45 µs on the other machine. No safe step exceeds the spread of the runs, so none was kept.

| Transactions alternate between connections, and poll | 2 | 3 | 4 |
|---|---|---|---|
| Only the record and the wait | 22.9 | 28.7 | 30.4 |
| The wait precedes the MERGE | 66.8 | 76.0 | 87.4 |
| The wait is inside the statement, between the UPDATE and its AFTER trigger | 46.5 | 42.3 | 57.1 |

The guess was 5 µs for a handover. It takes 23 µs, nearly a whole transaction of built-in replication, and polling the advisory lock was slower in every case.
So small transactions gain nothing from parallel writes, even where only defaults run. The last design occupies three cores for a fifth less time, and was not built.

## A second search

The applier leaves no gaps: one backend is at 100% of a core throughout, and the applier at 35%. So only that backend's work counts. Microseconds
for a transaction with a BEFORE UPDATE trigger and three indexes, measured as above with 500 transactions in a run:

| On one connection | µs |
|---|---|
| BEGIN, record, MERGE, `SET session_replication_role`, COMMIT | 57.2 (52 to 65) |
| Without the SET, which lets a trigger enable all others | 51.7 (50 to 57) |
| ... and an implicit transaction, whose Sync flushes the socket | 69.9 (62 to 78) |
| ... or the record as `INSERT ... VALUES` without its lock | 50.7 (47 to 54) |
| ... and a MERGE without defaults in its INSERT action | 52.7 (44 to 56) |
| ... or a plain UPDATE | 51.3 (47 to 56) |
| Only BEGIN, UPDATE and COMMIT, which violates P1 and P4 | 41.7 (39 to 47) |

The last row is the limit of any client, and saves 27% where equality needs 48%. Thousands of txn/s on 8 cores, in alternating runs:

| Design | `subscriber_timestamps` | `subscriber_audit` |
|---|---|---|
| 066e1d9 | 21, 19, 18 | 29, 19, 20 |
| All small batches after a trigger on one connection | 21, 18, 22 | 26, 27, 18 |
| ... without the SET, and without the wait for the clock after a few INSERTs | 20, 25, 26 | 18, 19, 18 |
| Built-in replication | 39, 37, 35 | 52, 33, 36 |

Only the wait was removed; its gain alone was not measured. Prefetching cannot help tables that fit in `shared_buffers`. Neither can volatility, a WHEN condition or a
column list: both triggers are volatile and fire for every row.

## Generator

`TestRandomTriggers` compares the events, transactions, roles, settings and table contents that random triggers and defaults observe with
those under built-in replication. 59b1c9e fails it on all four versions. It avoids three limits of the reference: with a full identity it finds no row whose
unpublished columns have values, it refuses deferred triggers of another owner, and 16 and 17 run AFTER TRUNCATE triggers as the subscription's owner.
