# The packages of the applier

## Problem

At 10f5c061 the root of `internal/apply` had 120 files and 16,800 lines in one package, of which 53% followed DDL and 7% were the batch path. Any file could reach any field of the session,
so nearly every change to the applier conflicted with another, and a reader could not find the path of a row.

## Decision

The root keeps the session's loop, in about 1,500 lines. Eleven packages have the rest, and a `depguard` rule in `.golangci.yml` allows each to import only earlier ones.
[The development page](../../docs/development.md#the-path-of-a-row-through-the-applier) has the path of a row.

1. 292bf551 separated the editor of schema changes from `entryWriter`. That was the only step that changed types.
2. bd359e29 moved declarations into the files of their subjects, so that whole files could move.
3. Each of the next eleven commits, from 49dae815 to 641bec04, moved one package. A throwaway program resolved the references with `go/types`, exported the identifiers that crossed a new boundary, and qualified them.
4. The renames followed in a commit of their own, and `default.pgo` was renewed, because a profile names functions by their package.

The plan was to split only after the last fix of wrong data. The split came first instead: the three remaining fixes were mostly outside the root, and every other change waited for it.

## Result

All Go tests and bug scripts passed at a0b98927. Freight's catch-up (`catchup-1`, a superuser's tables, scale 0.7), in three alternating runs on an otherwise idle machine:

| Commit | txn/s |
|---|---|
| Before, 5d2a774f | 73,848; 172,376; 168,845 |
| After, 5385df40 | 170,949; 179,095; 163,040 |

The host of the virtual machine was busy during the first run. The medians differ by 1%, which is within the spread.

## What remains

- `apply/alter` has 9,400 lines, and is the next package to divide.
- The three functions on type compatibility were not merged. They answer different questions, so one function would need a mode for each caller.
- Four comparisons of column names became `schema.Table.ListRenamedColumns`, and eight copies of the query for a table's descendants became `sqlconn.FormatTreeClause`.
  `adopt`'s history of names stays, because it follows a name through a range of the log, which two versions of a table cannot show.
- The four readers of the subscriber's catalog stay. They select different attributes under different locks and privileges, and the batch path's reader must not pay for those of DDL.
  The SQL functions of the schema `pgfanout` still have their own queries for descendants.
