# The statements that write rows

## Problem

A batch must become few statements, a missing row must raise an error on the server (COMMIT is already
queued behind it), and the plan must stay an index lookup whatever the statistics say.

## UPDATE or MERGE

On PostgreSQL 18, with sequential scans, hash joins and merge joins disabled, and `dock_capacity`
analyzed while empty, which is the state of a new subscriber:

| Statement | Plan |
|---|---|
| `UPDATE ... FROM (SELECT unnest(...))` | The whole index is the outer side, and every row is compared with every parameter |
| `MERGE` with a `NOT MATCHED ... INSERT` action | The parameters drive an index lookup |

The INSERT action makes the join an outer join, and a nested loop cannot reverse that. Its condition
calls a function that raises, so the same action reports the missing row, without counting.

Cost in µs for each row, in a PL/pgSQL loop on 120,000 rows, two runs each:

| Form | 1 row | 8 rows | 1,000 rows |
|---|---|---|---|
| MERGE, `unnest` in the select list | 15.4, 10.4 | 4.0, 4.2 | 3.7, 4.3 |
| UPDATE in a CTE with a count, `unnest` in the select list | 13.4, 12.8 | 4.8, 4.7 | 4.6, 3.5 |
| The same, `unnest` in FROM | 13.3, 13.3 | 4.9, 5.1 | 3.7, 3.6 |
| MERGE with scalar parameters | 8.2, 8.6 | | |
| UPDATE in a CTE with scalar parameters | 9.0, 8.6 | | |
| UPDATE with scalar parameters and no check | 6.7, 6.9 | | |

MERGE is as fast and has the safe plan. A single row uses scalar parameters. MERGE also takes inserts,
updates and deletes in one statement in parameter order, which tables with a second unique index need.
Multi-row `VALUES` was not built: it needs a plan for each row count.

## COPY or INSERT

COPY can be sent inside the pipeline without waiting for the server, since the server ignores the data
after an error. A threshold of 200 rows instead of 16 raised the catch-up rate by 3% to 5% and cut the
applier's CPU time by 12% (single runs at 1% and 5% two-phase): each COPY makes the server flush its
output, which wakes the applier. The threshold is 100 rows.

## Parameter formats

A value of the same built-in scalar type, enum or extension type is an element of a binary array. An
array cannot be an element of an array, and arrays and composites embed the publisher's type OIDs, so
they, and all values whose types differ, are sent as text. Wrapper composite types on the subscriber
would allow binary, but would block DROP TYPE there. Text is cast to the base type without a modifier,
because an explicit cast to `varchar(8)` truncates where an assignment raises an error.

## What may be merged

Folding all changes of a row into its last version hides conflicts: an INSERT and DELETE of a key that
exists, or an intermediate value that violates a CHECK. Merging nothing makes each version of a hot row
a statement. The planner therefore merges only an UPDATE that keeps its key, and only if the columns
that differ cannot be rejected; versions that a CHECK could reject are validated by one SELECT.

WAL does not contain the old values of a secondary unique index, so dependencies through it cannot be
tracked. Writing such tables only at the head of the stream would make them serial. Instead their
changes keep stream order within a batch, which hides nothing, and run early across batches, which can
invent a conflict. After a false conflict they wait for each other; see
[moving-unique-values.md](moving-unique-values.md).

Hot rows under a long prepared transaction are in [scale-scenarios.md](scale-scenarios.md).
