# Partition trees in held copies

## Problem

`testbed compat --hierarchies` passed with a few cases in each round, and failed five of six seeds with its default of 100.
In a large round the copy of one case holds the stream, so one Copy entry contains hundreds of the other cases' transactions.

| Seed | Symptom | Cause |
|---|---|---|
| 1500001 | A parent silently lacked the rows of its default partition | The partition was renamed before its deferred attachment |
| 2100001 | `foreign_rows` on a table that only the applier had written | The applier had attached a table with newer rows to a retired root |
| 1500002, 2100002 | Stopped at a local object until the timeout | The stops were right, and the generator had one timeout for all of their remedies |
| 1500000 | Still `copying` at the timeout | Slow: the Copy entry starts again for each stop and each further table to copy |

## Deferred work must follow later transactions

The stream attaches partitions at the end of each transaction. A Copy entry attaches them once, after its rows, because a
table that awaits the copy can violate its bound until then. Whatever it remembers meanwhile can become outdated.
Reading that state for siblings of the first fault found four more, each confirmed by a scenario in `skipped_hierarchies.txt`
that failed before its fix:

| Later transaction | Result before the fix |
|---|---|
| Renames a leaf, which includes no change of its parent | The leaf stayed detached |
| Renames a leaf that has a new bound below an unpublished parent | The same, through `detachedNames` |
| Drops a partition that the subscriber keeps | The relay omitted it as transient, and no later state listed it |
| Removes the parent from the slice | Its pending attachments were discarded |
| Changes the parent again | The keys of its first change were not added |

Options:

- **Complete every tree after each skipped transaction.** Not built: outdated rows would stop a copy that repairs them.
- **Describe every tree again at the end of the entry.** Not built: it corrects names, but not the trees and partitions that have left the slice.
- **Update the remembered trees at each message, and complete one early only if no later state will list it.** Chosen; see `skippedtrees.go`.

## The applier's own rows in a retired table

A returning table stays retired until its copy, which refuses rows whose `xmin` follows the retirement. Attaching a replicated
table produces such rows, and so can a move out of the default partition or a rewrite. If a message finds no later row before its DDL
and one afterwards, it now records the retirement again. Renewing it unconditionally would hide more of the subscriber's concurrent writes.

## Restarts are finite but quadratic

Only the applier knows that a removal without a bound meets a nonempty table, or that a name belongs to a local object. Each such finding
aborts the Copy entry, and the next attempt applies the skipped transactions from the start. In the two logs examined, of copies of 47 to 66 tables,
each new table or remedy moved the failure to a later point, and an attempt took up to 10 s on an overloaded machine. Staged rows are kept between attempts.
The relay could add the tables with unbounded removals in advance; that was not built, and would not remove the attempts for name collisions.

The generator now restarts its timeout after each remedy. It still runs at most one remedy for each subscription and table in a wait, fails at
any other stop, and compares the same rows. All five seeds then passed, in 5 to 11 minutes each.

## A remedy for a table that does not exist yet

Later runs of seeds 1500000 and 2100007 met the stop for the keys of a table that was unlogged, which protects the values of a retired column.
That stop is right, and the generator now runs its repair SQL. But that SQL names the subscriber's table by OID, and a table that the
Copy entry creates has another OID in each attempt. For such a table the stop now names `resync --table` instead.
