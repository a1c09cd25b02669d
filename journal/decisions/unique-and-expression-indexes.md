# Parallel batches beside unique and expression indexes

## Problem

Profiles of `versioned_rows`, `unique_partial` and `exclusion_bookings` showed one busy backend on 8 cores. All changes that could
acquire or release a unique value kept their order within the table, so the first that waited for an earlier batch delayed the
rest. The suite `indexes` was written to find similar cases, and was then optimized for.

## Changes

**Order by scope.** Two rows conflict if both acquire a value before either releases it. A plan therefore hides no conflict if each
release follows the earlier acquisitions. That is needed only among rows that agree in the key columns which all other unique
indexes compare, such as a tenant. An acquisition waits only for the releases that probably have its value.

A first version failed the comparison with serial execution. `pg_depend` lists the whole table for an index without plain
columns, so `UNIQUE (lower(email))` had always counted as reading every column, and no update of such a table had merged.

**Earlier end of a batch.** Locks order unique values between batches, so a batch ends when its own order delays an eighth of it. That cost
`exclusion_bookings` 12% (19,058 against 16,935 txn/s), where the next batch is delayed at once, so it applies only if few changes cause the delay.

**Deleted versions.** An UPDATE before a DELETE is dropped, and an INSERT before one becomes a probe of its key.

**Expression indexes.** A query evaluates the B-tree rows of skipped versions and bounds their size, so their columns merge.

**Catalog queries.** Each runs once for 500 tables: 131 to 149 ms instead of 292 to 445 ms (five runs on a loaded machine). Loading had taken 1.15
of the 4.4 s of `tables_2500`.

Thousands of txn/s on 8 cores. Three figures are alternating runs; one is a single run.

| Change | Workload | Before | After |
|---|---|---|---|
| Order by scope | `versioned_rows` | 30 | 76 |
| | `exclusion_bookings` | 29 | 29 |
| | `unique_partial` | 59 | 47 |
| Deleted versions | `outbox` | 58 | 81 |
| | `queue` | 478 | 502 |
| Expression indexes | `indexed_documents` | 46, 59, 50 | 167, 164, 163 |
| Earlier end, with arrays from two rows | `caseless_emails` | 190, 187, 189 | 229, 211, 242 |
| | `exclusion_bookings` | 25, 19, 28 | 20, 27, 26 |
| The same, before the exception for frequent delays | `unique_partial` | 51, 51, 52 | 49, 69, 61 |
| | `three_unique_indexes` | 37, 41, 41 | 42, 44, 38 |
| | `exchanged_values` | 8.7, 7.9, 10.0 | 8.5, 11.2, 8.3 |

All together (4301538), on 32 cores with 60% of each backlog:

| Workload | 59b1c9e | After | Built-in |
|---|---|---|---|
| `versioned_rows` | 42, 38, 39 | 73, 65, 73 | 28, 32, 30 |
| `caseless_emails` | 72, 90, 83 | 205, 198, 185 | 63, 67, 60 |
| `session_tokens` | 208, 190, 153 | 305, 307, 294 | 71, 71, 58 |

The single run in which `unique_partial` lost a fifth was not confirmed: on 8 cores, 59b1c9e gave 76, 68 and 67, and 0c1ee1a 76, 71 and 67.

## What remains

`exchanged_values` (1.0x), `exclusion_bookings` (1.1x to 1.3x), `reordered_lists` (1.2x) and `unique_partial` still use one backend. WAL lacks the
value that a row releases, so any of their changes may depend on any earlier one. The profile of `exchanged_values` is that of built-in
replication: B-tree comparisons, index deletion and pruning. Reading the old values from the subscriber before planning would remove
the order, at one more lookup for each row. It was not built.
