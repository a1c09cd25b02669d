# Following DDL, and taking rewrites from WAL

## Problem

Release 0.1.0 mirrored the catalogs but did nothing with them on a subscriber. Any DDL stopped each subscriber until it was
repeated there, and a rename, a rewrite or a dropped partition copied the whole table. Four messages (`Created`, `Renamed`,
`Added`, `Fill`) each covered one case, and the applier tracked tables in six maps.

## Decisions

**One message with both versions.** The filter sends `TableChange{Before, After}` for each table, and the applier derives the
DDL from it and its own catalog. Sending statements was rejected: the relay does not know what a subscriber has, and an
applier must not run SQL that it receives. The changes of a transaction travel in one message, so that tables can exchange names.

**The final schema first, constraints last.** The log has a transaction's net change, and its rows under the final names. The
applier therefore renames and adds before the rows, and adds keys and `NOT NULL` after them. A first version gave an added
column its final `NOT NULL` and its first type modifier; `ADD; UPDATE ... NULL; UPDATE; SET NOT NULL` then conflicted.

**Prepared transactions carry their schema.** A `Prepare` entry has the change that its verdict will commit, in force for that
entry alone. The filter keeps no state between the two, so it cannot know whether a subscriber got the change: the slice may
have been different, the entry skipped, or written by version 1. The applier records what it prepared, and copies the table at
the verdict otherwise.

**A rewrite is its inserts.** Only the last rewrite of a table counts, so the filter drops the table's earlier changes and the
applier deletes before it converts the column. Converting first fails for any `USING` expression that the subscriber does not
have. An empty table logs nothing, exactly like `VACUUM FULL` of an empty table, so the exchange of files is treated as a rewrite
without rows; otherwise one empty partition would have cost a copy.

**Bounds are constants.** `relpartbound` is parsed into values, and compared under the publisher's type and the `C` collation.
A default partition is the negation of its siblings. Hash bounds could be computed from the hash support functions, but only
for built-in operator classes and with 64-bit wraparound in SQL; that was not built, and they are copied.

**The applier reads its own transaction.** Table models came from a second connection, which cannot see uncommitted DDL.
Predicting the model from the statements would have repeated PostgreSQL's rules. Instead the pipeline pauses its receiver and
lends its socket (`Borrow`).

**Version 1 lacks bounds and `NOT NULL`.** The relay reads them by SQL once and announces them in its next entry. The change log
ignores entries up to its end, so the announcement waits for the first one beyond that.

## What the generated cases found

| Defect | Kind |
|---|---|
| A row filter widened among the entries that a held stream skips, and its copy was forgotten | Missing rows |
| Rows staged in the publisher's types were cast, which strips the padding of `char(n)` in a `text` column | Wrong value |
| A deferred uniqueness check in a `Copy` entry used a column name that a later transaction had changed | Stop |
| A label added while its enum was outside the slice was missing when a column of that type was added | Stop |

Moving tables one by one after `ALTER SCHEMA ... RENAME` waited for a prepared transaction that the publisher's statement does
not wait for. The applier now renames the schema if it holds nothing else, and otherwise copies the blocked table.

`DETACH` on a subscriber had the same fault after the publisher's `DETACH CONCURRENTLY`. The partition job found it only with
14 subscribers on a loaded machine. The applier now renames the partition and moves its rows if the parent is locked.
