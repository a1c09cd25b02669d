# Triggers in batches

## Problem

Each transaction that fired a trigger was a subscriber transaction of its own. That gave 0.65x of built-in replication on a superuser's table, and 0.12x to 0.27x on an ordinary owner's, which also pays an
[executor call](executor-calls.md). [Two searches](subscriber-triggers.md) had shown that no client reaches 1x with separate transactions: `BEGIN`, `UPDATE` and `COMMIT` alone take 41.7 µs, and built-in replication 28.
So only fewer subscriber transactions can help.

## Options

| Option | Result |
|---|---|
| Batch all triggers by default | Rejected. A trigger that acts once for each `txid_current()` silently loses versions, which is the bug that caused the isolation. |
| Fuse the executor calls of a separate transaction | An earlier prototype: from 5.3 to 7.1 thousand txn/s, against 37 for built-in replication. Not repeated. |
| Only a key that declares triggers row-local | An earlier prototype: 3.9x and 1.3x. It leaves the default at 0.12x. It is now `row_local_triggers`, and names functions, so that a new trigger is not declared by accident. |
| Detect at run time that a trigger has observed its transaction | Not built. The server counts no call of a built-in function. |
| Search the source for dangerous words | Release 0.1.0 did that, and missed cases. |
| **Parse a subset of PL/pgSQL, and check every object that a name can denote** | Taken. Anything outside the subset stays isolated, so an omission costs only time. |

The first parser had a grammar of expressions, which excluded every query, and so the common triggers that maintain a summary. It also accepted `NEW.xmin`, by reading. The second ("Prove triggers that query tables which are not replicated")
parses only statements, and lists each name in a position where SQL permits a function or a table. It resolves no name: the catalog query requires that *all* functions and tables of such a name, and all user-defined operators and casts, are harmless. The proof is thus independent of
`search_path` and of overload resolution. `CREATE OR REPLACE FUNCTION` discards no plan of the table, so its guard cannot notice it. Each batch instead compares a hash of those catalog rows.

## What a batch may change

| Effect of the trigger | Treatment |
|---|---|
| None besides its row | Every version is written, in parallel batches. |
| A table that is not replicated, a sequence or the clock | The changes keep their stream order. Consecutive ones of a table share a `MERGE`, which ends at a repeated row. Other tables stay parallel, because the written table is not replicated. |
| `UPDATE` or `DELETE` of such a table | A batch also ends after 128 changes, because the versions of a summary's row cannot be pruned before the commit. The number was not tuned. |
| A read of a replicated table | Each change is a barrier, as before, but needs no commit. |
| `now()` | The batch has one time, and such batches use one connection, so that the times increase. |
| `now()` and a write | A batch also ends before a transaction that changes one of its rows again, so a history table never has two versions of a row with one time. |

The two rows about `now()` apply only to a function that is also declared in `row_local_triggers`. At first they were the default, and an independent review reversed that. Release 0.4.0 promises that a transaction with
a trigger is not batched, and `now()` identifies a transaction as `txid_current()` does. Of 100 transactions, a counter with the condition `OLD.updated_at IS DISTINCT FROM now()` counted 20, an audit table had 5 distinct times,
and a `DEFAULT now()` beside an INSERT trigger had one. Permitting only `NEW.column := now()` would still merge transactions for a reader that groups, orders or pages by that column.
A function `now()` earlier in `search_path`, with an offset for each row, was not built: it cannot replace `CURRENT_TIMESTAMP` or a default. The gains of the timestamp workloads below were measured
before the reversal, on the path that the declaration now selects.

The shared `now()` is still the start of the transaction that makes the row visible. No way was found to give a trigger another `now()`: the
[offsets of defaults](time-defaults.md) replace the expression in the statement, and a trigger overwrites that value. A batch must not mix both kinds of time, or a row is updated before its insertion.

Audit triggers on several tables of one transaction still need a statement at each change of the table, because their common order is visible. Only the declaration removes that order.

A batch runs its triggers with the planner settings of the applier's own statements, which permit only nested loops. An independent regression script showed the cost: a trigger's join of two tables of 3,000 rows without an index took
446 times as long as on a local row. A function with a statement that reads several tables therefore has no proof, and is isolated with the default settings, as in 0.4.0. Giving a batch the default settings was
not tried, because its own `MERGE` could then scan the table.

## Gain

In three alternating runs against 10f5c061, `subscriber_timestamps` rose from 4,062 to 61,157 txn/s, and `subscriber_audit` from 3,487 to 30,405. The gain of `row_local_triggers` was not measured.

Single runs on a busy machine, of 30,000 transactions. The figures are the CPU time of the subscriber's backends in ms, and include the start.

| Workload of the suite `triggers` | Batched | ... and tables without code share the call, with one planner mode | Built-in, in the two series |
|---|---|---|---|
| `replicated_lookup` | 3,562 | 1,167 | 494; 632 |
| `summary_table` | 1,154 | 655 | 818; 544 |
| `timestamps_on_all_tables` | 434 | | 426 |
| `audit_of_all_tables` | 1,294 | | 732 |
| `audit_with_xid`, which has no proof | 5,349 | | 743 |

In `subscriber_audit`, 39% of the backend's time is the trigger, and most of the rest is the lookup and pruning of hot rows. [The manual](../../docs/performance.md#triggers) has the rates.

## What remains

- A trigger without a proof is as slow as before. Each of its rows needs an executor call, because its code can change `session_replication_role`, which only the applier's role can restore.
- A trigger that needs a statement for each change pays about 20 µs for `EXECUTE`, which built-in replication does not.

## Tests

`TestRandomProvenTriggers` compares the events and rows with those of built-in replication. It fails without the order between tables, and without the barrier of a reading trigger. The tests in `batchedtrigger_test.go` fail without the hash,
without the end of a batch at a repeated row, and if a batch mixes both kinds of time. The fault campaign's feature `triggers` gives one subscriber an ordinary owner and two such triggers. Its first check took a copy's
subtransactions for merged versions, and now uses the top-level XID.

An independent test compared three subscribers (a superuser's tables, an ordinary owner's, and declared functions) with built-in replication, for 150 s each on PostgreSQL 15 and 18. It had audit, summary, counter, history, lookup and
`now()` triggers, 106,000 transactions, and 96 kills and pauses of the relay and the appliers. All tables and the order of 121,000 audit rows were equal, in about a twentieth as many subscriber transactions.
