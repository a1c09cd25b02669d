# DDL on the subscriber between two catalog checks

## Problem

The monitor compares each table's fingerprint about once a second. Until then, batches followed the previous model: they rounded values to a
narrowed type, merged away versions that a new constraint rejects, and wrote into a table that had taken the name. Only a new trigger on the
named relation, a replaced time default and a detached partition were noticed at once, each by its own condition.

## Options

| The fingerprint is compared | Result |
|---|---|
| By a query in each transaction | Not built: it reads nine catalogs for each table between two commits |
| By an immutable function, when a statement is planned | Built. A rule `DO INSTEAD NOTHING` removed the INSERT together with its guard, and the row was lost. |
| By a domain's constraint, when a statement with its literal is analyzed | Chosen. Analysis precedes rules, and a custom plan does not repeat it. |

The guess that any DDL discards the plan is wrong for partitions: an INSERT depends only on the root, and locks a partition when a row
reaches it. So the guard of a partitioned table is a statement at the end of the transaction, which names every partition by a `regclass` constant.

A transaction's own DDL would fail its guards. An entry with a schema change therefore omits them, and another connection compares
the fingerprints. A replay omits them after a trigger or a TRUNCATE, either of which can alter a table.

`TestRandomLocalDDL` adds a constraint, an index or a trigger immediately before 20 versions of a row. With f969fc0 a new constraint observed one of them.

## Cost

Each backend evaluates a guard once for each statement, which matters with many tables. The first version initialized 13 index scans in about 70 µs. It slowed `tables_2500` from
11,900 and 11,200 txn/s to 7,700 and 6,700. The present one takes about 25 µs: it skips the objects that the flags of `pg_class` exclude, and
leaves to the monitor the changes of types and functions, which discard no plan anyway.

Thousands of txn/s on 8 cores, with 30% of each backlog and the data in memory, in alternating runs:

| Workload | Guard for triggers only | Present guard | Built-in |
|---|---|---|---|
| `tables_2500` | 9.7, 9.8, 13.6, 15.8 | 10.8, 10.6, 13.2, 11.6 | 19, 23, 24, 20 |
| `partitions_365_two_phase_10` | 11.6, 12.5, 13.0 | 12.7, 13.1, 12.6 | 30, 27, 35 |
