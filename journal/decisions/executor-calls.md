# The cost of an executor call

## Problem

Every statement of an ordinary owner's table runs in an [executor](confinement-roles.md). On freight with 1% two-phase and 5,000 transactions in doubt, `pg_stat_statements` showed 9.5 calls for each
batch of 100 transactions. The calls took 29 s, and the statements inside them only 15.4 s (one run, 8 cores of a shared machine).

| Part of the difference | Share |
|---|---|
| Entering and leaving, 163 µs for a call without a statement. `pg_prepared_statement()` alone took 88 µs. | 5.6 s |
| Receiving the arrays, printing them as literals and parsing those | 8 s |

The calls for the dependent docks, the dependent orders and the deferred triggers also lie between two commits, so they bound the rate.

## Options

| Option | Result |
|---|---|
| Write tables without owner code directly | Unsafe; see [confinement roles](confinement-roles.md). A guard that fails at every analysis outside an executor does not help: `ExecOpenIndices` simplifies the expressions of an index that `CREATE INDEX CONCURRENTLY` has added since the plan was validated. By reading. |
| Skip the check of the prepared statements if no code has run | No proof was found. A guard is itself a prepared statement, which the code could have replaced. |
| Pass the arrays in a portal, which the statement reads with a function | Taken later; see below. |
| Print the literals in the applier | Taken later; see below. |
| **One call for consecutive statements of the same executor, and for the deferred triggers** | Taken. The calls of a batch fell from 9.5 to 3.3. |

The pipeline queues the call before any other statement, and
when a caller asks for the statement count. Replays and large transactions therefore still have one call for each statement, and name the row that has failed. A table with code ends a call,
because that code can change `DateStyle` before the next literal is read.

## Gain

The change alone, in three alternating runs of `testbed bench catchup-1 catchup-5 lag-light --cores 8 --skip-built-in --scale 0.4`. The host withheld 2 to 101 s of CPU time in a run, more from the earlier version.

| Measure | Before | After | Medians |
|---|---|---|---|
| 1% two-phase, txn/s | 59,452; 73,974; 81,961 | 89,851; 79,840; 88,540 | +20%; the ranges overlap, and the last pair gives +8% |
| 5% two-phase, txn/s | 20,985; 19,082; 22,929 | 24,495; 26,173; 27,584 | +25% |
| Lag at 2,000 txn/s, p50, ms | 2.61; 2.29; 2.38 | 1.61; 1.45; 1.47 | -38% |

## Parameters

At first, each statement had a second prepared statement and a portal, in which the server printed its parameters as literals. A survey of 40 workloads against 10f5c061, in single runs on a contended host, found most of them slower, by up to half.

| Change | Why | Gain on a busy machine |
|---|---|---|
| Arrays stay binary, in a portal that the statement reads with `pgfanout.fetch_arrays` | One portal for each *parameter* would have left the statements unchanged, but was estimated to pay only from 100 rows. | In the profile of freight's backends, receiving and fetching the arrays now take 7%, and the writes 84%. Two alternating runs were within the noise. |
| The applier prints the remaining literals | The applier already had an exact text for every type. With 2,500 tables, the writes took 13% of the backends' time, `pg_prepared_statement` 13%, and joining the commands, which was quadratic, 7%. | `tables_2500`: from 4,697 to 11,766 txn/s, against 20,720 for built-in replication (one run) |

The owner needs `USAGE` on the schema `pgfanout` for the first, which it has once the executors have their own schema. Otherwise its arrays are literals. So are those of a statement that reads its rows twice, because a portal
cannot be rewound. `money` passes through a cursor, because its text depends on `lc_monetary`, which an owner's code can change. `TestValuesOfEveryTypeReachAnExecutorUnchanged` compares the stored bytes for all three ways.

A call without a statement takes about 70 µs with 30 prepared statements: 10 to enter, 6 in the executor, and 40 to leave. Its profile is flat, and `pg_prepared_statement` is the largest part with 13%. No change was found that saves more than a tenth.

## Between two commits

A survey of 48 workloads against 10f5c061 (one run each, 8 cores, tmpfs) found the geometric mean of every suite higher, and two groups of workloads slower: those whose PREPAREs
chain on hot rows, by 27% to 49%, and `tenant_schemas`, by 41%. In both, statements that 10f5c061 did not need lay between two commits.

In one backend with 30 prepared statements, a call that updates one row took 104 µs of CPU time, and the same statement outside an executor 16 µs (busy machine, medians of 25 rounds).
Entering took 19 µs, the executor with `EXECUTE` and the deferred triggers 25 µs, and leaving 43 µs, in about equal parts for the settings and the scan of the prepared statements.

The rates are medians of three alternating runs on 8 cores and tmpfs, with four workloads side by side. The variants of a run followed each other in a fixed order.

| Option | Result |
|---|---|
| **Guards follow the first write of a batch, and unpartitioned tables share one call of `record_written_leaves`** | Taken. `tenant_schemas`: from 49,916 (49,198 to 51,857) to 75,030 (64,377 to 75,560) txn/s. Each connection had analyzed 300 guards after its last wait. The workloads with PREPAREs did not change. |
| `record_written_leaves` also follows the first write | Rejected. No worker then sees the records of its predecessors, so each adds its own: 1,248 ms in that function instead of 279 (single runs, busy). |
| **The planner checks the executor** | Taken. A prototype that omitted the check gave `hot_rows_two_phase_10` 13,922 instead of 12,267 txn/s, `ledger_two_phase_33` 7,069 instead of 6,292, `tpcc_two_phase_10` 8,755 instead of 8,004, and `stock_two_phase_20` 10,764 instead of 10,468. |
| The check as a domain literal, like a guard | Rejected by reading. No lock protects a function, and the server marks a statement valid after its analysis, so it would lose an invalidation that arrives meanwhile. One that arrives during planning is kept. |
| A write of fewer than 4 or 8 operations joins the next one, and `minWriteSize` is 24 | Rejected: within 6% on those four workloads, in both directions. |
| `leave_executor` with an array instead of `\|\|`, or inlined into the call | Rejected: 0 and 5 µs less. |
| Each worker frees a block of 2 MiB at its start, so that glibc keeps its heap | **A wrong guess.** In the test backend, `brk` and page faults took a third of a call. Real workers had no fewer page faults with it. |
| Names of prepared statements that SQL cannot spell, instead of the scan | Not built. The protocol can truncate a name inside a character and SQL cannot, but only in multibyte encodings, and a pooler renames statements. |

Chained PREPAREs remain slower than at 10f5c061, which wrote such tables [directly and unsafely](confinement-roles.md#the-direct-path). Each cycle has two dependent calls.

## What remained with 5,000 transactions in doubt

From the same profile. [Transactions in doubt](transactions-in-doubt.md) has what became of the first two items.

- The docks' `MERGE` takes 45 to 60 µs for each row, and is serial. `currtid2` takes a new snapshot, with 5,000 XIDs, for each row.
- Autovacuum spends its time in `TransactionIdIsInProgress`. That function caches one XID, so the rows that a batch inserts should be cheap; the replaced versions are not.
  A writer could keep the TIDs that its lookup finds, and read them in its next batch. That would need no `RETURNING`, log table or further connection.
- While only prepared transactions have written an empty table, each of them calls `record_written_leaves`, which scans the uncommitted records of the others: 1 to 2 ms each.

## Independent test

52,000 transactions on eight tables of three owners, with quotes, backslashes and format directives in ten types, ran through 56 kills and pauses on PostgreSQL 15 and 18. A trigger changed five settings of the text forms. No row differed,
and a conflict in a call's second statement named its row and left no change. One variant did differ: a function that is declared in `row_local_triggers` and sets `array_nulls = off` changed the later rows of its own statement.

## Triggers that change a setting

That variant was first only documented. The defect was wider: outside an executor, nothing restored the settings, so an undeclared trigger of a superuser's table changed the later rows of *every* table on its connection.
An executor did not restore `xmloption`, `lc_monetary` or `bytea_output`, and a `BEFORE` statement trigger precedes the conversion of even a single row. Only values that are sent as text are affected.

| Option | Result |
|---|---|
| One statement for each row of such a table | Rejected: a declared trigger would lose its batches, and a statement trigger would still precede the row. |
| A function with `SET` clauses that converts the value | Rejected: a confined role may lack `USAGE` on the schema `pgfanout`. |
| A filter on the row source | Rejected by reading: some sources are materialized before the first trigger, and a single row has none. |
| **A scalar subquery around each text parameter, which restores the changed settings** | Chosen, only for a statement in which an unproven `BEFORE` trigger can precede a conversion. The planner still uses the value in an index condition. |

`pgfanout.restore_text_settings` runs between statements, only after subscriber code or a bulk statement. A table without code has the same statements as before, and `leave_executor` evaluates one more `IS NOT NULL`. No speed was measured.
`TestTriggerCannotChangeSettingsOfLaterRows` fails without the subquery, and without either call after a trigger.
