# An independent review of copies, rewrites and the relay's limits

A model that had not written the changes read them, and ran about 60 new scenarios on PostgreSQL 15 and 18. It also ran about 110 slow
copies under random DDL, prepared transactions and crashes, with and without the documented minimal roles. Those generators were not kept.
No published value was wrong in any run that ended. All wrong values were in subscriber-only columns.

## Keys in a held copy

| Finding | Change |
|---|---|
| A table whose columns changed in the pause had no model while it was staged. If only the subscriber had its key, none was tracked: over 600 rows of one run had another row's value. | The subscriber's key is read without a model. A merge by another key than the tracked one stops. |
| A table that took a copied name in the pause, by a rename or by `publish_via_partition_root`, had its earlier key changes applied twice. | The tracker omits what the skipped entries deliver. |
| An UPDATE under an earlier replica identity can change a column of the final key without an old tuple. | Stop, unless the column is new or a list partition fixes its value. |
| A hash partition was detached, updated and attached again; a table was unlogged within one transaction. | Stop. |
| The tracker read a PREPARE that no slot retained, which lost the slot. | It is omitted, or makes the keys unknown. |

The first form of the check of the tracked key also stopped a table whose only subscriber-only column the copy itself retired.

## A table that returns to the slice

| Rule | Result |
|---|---|
| Pair by key | The earlier rule. `TRUNCATE ... RESTART IDENTITY` gave every value to another row. |
| Stop if a row's other columns are unique and appear under another key (4b1ee97, removed by 35056ca) | Ordinary updates pass, but so does a new row with a reused key. |
| **The check of a successor** | Chosen. Any update of a row with a local value stops the copy until `resync --table`. Retired columns alone are still paired by key. |

## Schema changes

These were found here; [columns and types](columns-and-types.md) has the rules.

- The name of a dropped index retired any relation of that name, so a publisher's user could take over a local table.
- An ordinary local column with the name of an unpublished generated column was overwritten.
- A new parent bypassed its child's row security. The row security of a new partition stopped every reuse of its name.
- `DROP COLUMN` and a later `ALTER id TYPE bigint` stopped a subscriber that had no column of its own.
- A reader once kept seeing a dropped inheritance child through its parent. That `NO INHERIT` lacked the lock of e39e0cc; the race was not reproduced.

## The relay

A build with a limit of zero cached routes, results of 300 bytes and overwritten pooled buffers passed 120 cases each of `testbed compat`,
`--hierarchies` and `--pending`, 60 of `--columns` and 25 of `--copies`. It did not have the race detector.

Not solved: the checkpoint of 59b1c9e does not list the tables of a pending PREPARE, so a slot with `two_phase = false` retains it, as that
release did. A copy waits for any pending transaction whose start the log no longer has.
