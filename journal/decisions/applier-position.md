# The applier's position and recovery

## Problem

The position must commit atomically with the rows, but a verdict cannot be part of a transaction, and
a prepared transaction's own rows are invisible until its verdict.

## Options

| Option | Why not |
|---|---|
| Replication origin | From PostgreSQL 16 an aborted transaction advances it, and setting it for a verdict needs a Sync, after which commands run despite an error |
| One updated progress row | A prepared transaction stops pruning, so the row's version chain grows with every batch |
| Tables for the position, the pending PREPAREs and the announced verdict | Three statements in every batch, at about 30 µs each against a cycle of 500 µs |
| **One inserted record for each batch** | Chosen |

A record holds the position, the PREPAREs that the batch passes, and the verdict that follows it. The
same function folds records in memory and at recovery. Every 1,024 records, and whenever something rare
changes (owed PREPAREs, tables to copy), a record is complete, and older ones are deleted in the
background.

The key is a sequence number rather than the LSN. A copy can end at the LSN of the preceding entry, and
a sequence number gives the successor something to wait for. Its primary key is also a second fence:
two appliers cannot both commit batch n.

A prepared transaction inserts a marker and takes an advisory lock on its prepare LSN. The lock
identifies it in `pg_locks` although GIDs are reused, and its release is the earliest signal that the
verdict is visible. The marker tells which verdict it was.

## Confirmation

Batches commit asynchronously. Every 200 ms another connection commits a logical message synchronously,
which flushes all earlier commits and leaves no row version. A transaction that only takes an XID does
not wait for a flush.

## Conflicts

Any error ends the session, and the next one replays the failed batch one row at a time. Recovering in
place would save about 50 ms, but would be a second recovery path beside the one that every crash
exercises.

## A table that joins while transactions are prepared

A transaction that the subscriber prepared without its rows of the new table cannot be extended, and may
hold locks that the copy needs. Waiting for its verdict can take minutes, and committing the missing rows
after the verdict would show a partial transaction. It is recorded as owed, rolled back, and prepared
again with all its rows after the copy. This is the one case in which a PREPARE that has arrived is undone.
