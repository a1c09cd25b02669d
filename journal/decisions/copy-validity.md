# What a copy may keep, and when it restarts

## Problem

[Staged copies](staged-copies.md) assumed more than they checked. At 59b1c9e:

- A resumed copy kept ranges that it had read under other publications, or from a history that a restore had erased.
- A merge kept one arbitrary row for each duplicate of the subscriber's key, missed a row that a local transaction updated
  meanwhile, and reset the subscriber-only columns of rows that the stream had inserted since the snapshot.
- DDL on any table discarded the work on others, so a copy need not end, and the status gave no cause.
- Each of 14 copies took a quarter of the same free connections.

All times below are from a shared machine with a load average of 60 to 90, and show only large differences.

## Proving that staged rows are from this history

| Evidence | Result |
|---|---|
| The anchor at the snapshot's end, disregarded below its oldest active LSN | The earlier rule. The exception existed because the floor of the log moves. |
| Equal anchors, or the same start time of the server | Built first, and **wrong**. The guess was that two logs never have the same floor. A log starts at a checkpoint, which a backup shares with its original, and omits the commits before its bootstrap. Both logs had the same floor and no commit. |
| A known anchor, or the same start time | Correct, but a restart of an idle publisher would discard everything. Not built. |
| **The same bootstrap, and equal anchors or the same start time** | Chosen. |

A table records only its oldest snapshot, but can have ranges of any later one. The last snapshot is therefore checked for all tables.
Snapshots stored by 59b1c9e name no publications, so a copy that is unfinished at the upgrade starts again.

## Merging

**Duplicates.** Comparing row counts afterwards would be free, but fails beside a local `INSERT`. Skipping the check when the
subscriber's key covers the publisher's misses `citext` and keys that are unique only in a partition. Every merge therefore groups the
staged rows by the key.

**Concurrent updates.** A table lock would wait for the subscription's own prepared transactions. Locking the differing rows first
would compare both tables twice. The statement instead counts the rows that it missed, and is undone and repeated under row locks only then.
A row is updated in place unless a unique or identity column differs, because a waiting local `UPDATE` does not find a reinserted row.

**Order.** Installing the snapshot and then applying later commits takes the table back in time. Those commits now go to the staging
table first, which needs an index on it. A copy without a position cannot go back, and keeps the earlier order and its speed.

**Changed keys.** While the stream is paused, a copied table receives no changes. The first plan was to stop at any changed key if the
table has subscriber-only values, but a column such as `received_at` and one moved order would then stop every such copy. The relay
instead sends the key changes, and the applier repeats them before the merge. A rewritten key column, seen by the new OID of its index,
still stops the copy.

Pairing by the publisher's whole identity was also a wrong guess: with the identity `(id, region)` and the primary key `(id)`, a row that
changed its region lost its values. The rest of the identity counts only if no unique index of the publisher implies the subscriber's key.
`testbed compat --copies` then found that `REPLICA IDENTITY FULL` hid the publisher's primary key from the merge.

`resync --table` of 500,000 rows, 10% of them different, with a subscriber-only column; one run of each, at the same time:

| Subscriber's table | 59b1c9e, s | Now, s |
|---|---|---|
| Primary key | 3.3 | 4.2 |
| Also a unique column | 8.0 | 7.1 |
| No index | 6.0 | 6.6; 10.6 against 7.0 while keys were compared by SHA-256 |

## Ending under DDL

A table is invalid if DDL falls between its snapshot and the end of its last range. The switch used to check up to the present.

| Option | Result |
|---|---|
| Hold locks on the publisher | Delays its DDL, and the writers behind that. |
| End with a snapshot in which nothing is read | Needs no LSN for each table, but moves the Copy entry to the present: one connection would apply all changes of the whole copy. Not built. |
| **Each range returns the insert position, and a round works only on unfinished tables** | Chosen. With 300 tables and DDL on another every 0.3 s, the copy ended after two or three rounds. Before, it never did. |

A dropped or detached partition is deleted from the staging table by the bound that it had **in the snapshot**. The bound at the time of the
drop is narrower for a default partition. For other DDL, see [below](#recurring-ddl-on-the-copied-table).

A first copy that added columns to two tables deadlocked, at every attempt, with a reader that used the opposite order. It now locks
them together beforehand. The DDL of the transactions that a paused stream has skipped does so after its first deadlock ([campaign](fault-campaign.md#seed-2405)).

## Connections

A semaphore in each relay cannot see the other relay, or an application that opens connections later. Each new connection instead counts
those of all copies on the publisher, and closes if they exceed their share. A copy starts with two, so none waits for another while it
has a snapshot. Fourteen copies beside 50 of 100 connections used at most 25, including the relay's own.

## Many changed keys

A refresh read the change log once for each 16 MiB of keys. They now spill as sorted runs, which was not timed by itself. A refresh of more than
100,000 keys and a quarter of the rows is abandoned for a new read of the table. The relay's CPU time after 1.5 million inserts:

| Decision | Resumed copy, s | New copy, s |
|---|---|---|
| While the keys are collected | 1.85, 1.30 | 0.57, 0.33 |
| **Also in the plan, by the number of inserts** | 0.48, 0.45, 0.57 | 0.36, 0.40, 0.40 |

## An independent review

All of these cases were run on real servers. Except for the last four, they occur while the stream is paused, in a table with a subscriber-only column.

| Case | Finding | Change |
|---|---|---|
| A key is deleted or truncated, and inserted again | The new row had the old row's values. | The deletion is repeated before the merge. |
| One partition is truncated | Every later key change was lost, because the filter excluded the table. | The truncation is repeated by its bound. Without a bound, a later insert stops the copy. |
| The last row filter cannot evaluate an earlier change | The failure was ignored, and values moved to another row. | A stop, if any change of the table has an old key. Columns that later DDL changes cause no failure. |
| A key is unique only in its partition | With a bound, any key change stopped the copy. A hash partition has no bound, and its key counted as unique. | The change carries the bound, and stops without one. |
| The operator converts a rewritten key, as the remedy permits | Earlier key changes were repeated on the converted keys. | A table with an unknown change receives no other. |
| A trigger fires for a repeated key change | It ran as the applier's role, without sequential scans. | It has the context of a merge. |
| A built-in subscription also writes the table | Its rows were deleted by a copy if it was disabled, and by any rewrite. | Both stop, as long as it names a slot. |
| Another subscription has the root of a partition | The repair SQL had no effect. | It covers the same tables as the check. |
| A trigger has moved rows to children | The copy continued once they were emptied, so the advised `resync` stopped again. | Only a stop in the stream advises it. |
| The skipped DDL fills the lock table | The status advised correcting the schema. | The failure `lock_table_full` names the setting. |

**Deletions.** One statement for each would make a purge of millions of rows much slower than the merge. Sending a deletion at each insert of a
probably deleted key needs one pass, but is wrong: a rewrite also inserts every row. A first pass therefore collects the reused keys in
a Bloom filter, and a second sends their deletions. A false positive repeats a real deletion, or stops a table whose key is ambiguous.

**The filter.** Changes are seen through the slice at the end of the pause. The slice of each moment would miss the rows that a filter
excludes and later includes again, and no filter at all would send keys from outside the slice. A row that leaves and enters the last filter
therefore looks deleted. That is right if the filter was already in force, and stops the copy if it changed after the row left.

**Unchanged.** A retired column counts as subscriber-only, as it does in a rewrite: its values exist nowhere else.

**The campaign.** `correct-publications` had come to permit a brief `slot_definition` stop. The test had been right: the subscriber had no
position, so the stop and its remedy were false. A relay now only ends the stream at a changed definition, and the next request decides.
The scenario again permits nothing but its own division by zero.

## Replaced tables and partitions

A merge paired rows by key although they came from another table of the publisher. The first guess was that only a paused stream did so.
Running four kinds of replacement with and without a pause gave equal results: three kept the old values in both, because the stream also ends in a copy.

| Rule for a table that takes another's name | Result |
|---|---|
| Pair by key | The earlier rule. An unrelated row receives the subscriber-only values. |
| All rows are new | An online rebuild, which copies the rows and renames the table, silently loses all those values. |
| Stop if two rows with one key differ | Misses a rebuild that changes the keys, and needs a key. |
| **Keep the values if every row that has one is unchanged in the successor, and otherwise stop** | Chosen. `resync --table` then pairs by key, and `DELETE` discards the values. A rebuild under load stops. |

The applier decides by the publisher's OID in its ownership record, because only it knows whether its table was renamed or reused. The rows are new
without a check if the skipped entries created the table under its last name. The relay had also taken `SET LOGGED` for that.
A table that becomes a partition of its successor has not been replaced.

A removed partition with a bound was already deleted by that bound. After the removal of another, such as a hash partition, each inserted key is deleted
before the merge. Stopping at any later insert, as after a `TRUNCATE`, would stop every rotation of partitions by an expression. If the key is unique on
neither side, the copy stops only if a stored row with that key has a subscriber-only value. An attached table stops it, because the log need not have its rows.

Not solved: a table that leaves the slice and returns after the stream has passed its departure is paired by its present keys, also in a recreated
partition. The log has none of its changes in between.

`testbed compat --copies` now replaces tables and partitions. Seeds 7000 to 7002 fail on f969fc0 in their first case. Seed 7202 then found that a
table which the key changes had emptied reported a duplicate key without the repair SQL.

## Recurring DDL on the copied table

| Cause of the restarts | Change |
|---|---|
| Any DDL before the end of the last range invalidated the table. | Only DDL that a query in an earlier snapshot can notice does so. A first or paused copy thus ends under `ADD COLUMN` or `ATTACH PARTITION` with no restart. |
| A renamed column failed the next range. | The query names the columns by position. |
| A running stream passes the DDL before the switch, and the staging table had the subscriber's definition. | From the second change or restart on, the staging table has only the publisher's columns. It follows them by `ALTER TABLE`, which rewrites nothing, and is refreshed by the publisher's key. |
| The relay ends a range that delays DDL, and each retry was as long. | A request after an interruption has a quarter of the blocks. |
| A small partition was truncated before its turn. | The smallest partitions are read first. |
| A running stream passes DDL that changes the set of rows. | The third restart pauses the stream, if that is known to suffice. |

Staging every table in that form would avoid the first restart, but forbids the swap, so a running stream would pause for the whole insertion.
Converting the staged rows after each change takes time in proportion to the table, and so need not end. Neither was built.

A copy can still restart without end under rewrites or renames of the whole table, renamed enum labels, or, without a key, the removal of a column that every snapshot has.

## New tables and the lock table

The skipped entries commit as one transaction, which holds about six locks for each table that it creates. With its default settings, PostgreSQL 18 has room
for the creation of 2,484 tables with a primary key and a TOAST table, or 1,242 with four unique constraints.

| Option after a full lock table | Result |
|---|---|
| Create each table beforehand in its own transaction | 1,087 locks for 500 tables. But the first rows of the creating transaction need not satisfy its last constraints, which caused a stop that no setting repairs. |
| The same, without constraints (546ab54, removed by 2eba301) | The tables then counted as the operator's, and silently got no keys. Adding those takes about half of the locks again. |
| **Stop with `lock_table_full`** | Kept. One atomic commit locks every table that it writes, so the options only move the limit. Both also show a table before its transaction, and exclude partitions and user-defined types. |
