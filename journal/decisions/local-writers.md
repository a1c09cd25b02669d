# Rows that other sessions update

## Problem

Three lookups end in `t.ctid = (SELECT ...)`: the backward index scan, its TID hints, and every table without a key. If such a
statement waits for a local UPDATE, PostgreSQL evaluates the condition again on the new version, whose ctid differs. The change
then found no row. That was a false conflict, or, in a table with any trigger, counted as suppressed by the trigger and was lost.

## Options

| Option | Result |
|---|---|
| `ctid = ANY (ARRAY[visible, newest])` | Not built: the planner makes a parameterized TID scan only for `=`, so MERGE would scan the table |
| A function that returns the newest ctid only in the recheck | Not built: nothing cheap distinguishes the recheck from the first evaluation |
| Always match by key | Restores the cliffs of [competing indexes](statement-cliffs.md) and [blocked pruning](hot-rows-without-pruning.md), and does not cover tables without a key |
| An earlier statement locks the rows | Chosen |

`FOR NO KEY UPDATE` locks the newest version before its recheck, and keeps the lock if that fails. So the locking statement can use
the same lookup, and the next statement's snapshot contains a version that nobody else can change.

The lock repeats the lookup, so it is taken only where a local writer is likely: in tables with unpublished columns, in every
replay, and in all tables for five minutes after a row was missed. Elsewhere a miss fails the batch, and the replay decides.
Its cost was not measured. A statement whose change a BEFORE trigger can suppress is a MERGE, which reports an unmatched row
by itself, or follows a lock that fails for a missing row.

## Locks of prepared transactions

A generic plan locks every partition, also those that it prunes at run time. 300 prepared UPDATEs of a table with 512 hash
partitions exhausted the lock table. The writer now computes the hash of the common key types and names the leaf. Wherever it cannot
name one, a prepared transaction uses a custom plan for each row. All partitions are still locked if the old tuple and the
publisher's bound do not determine the partition, and once for each statement and backend if the table has triggers.

## Failures that recur

A `NOT ENFORCED` check and a deferrable key that was counted in the middle of a transaction each failed every batch. Both are
corrected, but a changed identity column does the same, and other causes are likely. So three failures in quick succession
now end merging for 30 s, whatever their cause.

## Generators

`TestRandomLocalWriters` overlaps each change with a local UPDATE, for seven table layouts, four kinds of trigger, and with and without
blocked pruning. 59b1c9e fails it on all four versions.
