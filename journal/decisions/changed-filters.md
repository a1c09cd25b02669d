# Changed row filters without a paused copy

Two ordinary changes paused all tables for a whole copy: a narrower filter, and a wider one as soon as an UPDATE left the earlier filter.

## A narrower filter

P2 says that every snapshot is a prefix under the earlier slice until the change commits, and I3 forbids sending the later changes of the removed rows. So those rows must vanish in the
transaction of the `ALTER PUBLICATION`, and the pause is at least as long as their deletion.

| Option | Result |
|---|---|
| Stream the later filter at once, and delete the other rows in an open transaction beside the stream | The only design whose pause is independent of the table. Rejected, and not built, because readers would see the removed rows without their changes for minutes. That weakens P2. |
| The same, until the publisher changes one of the removed rows | Rejected: a region that is split is being written. |
| Keep the earlier filter until a copy commits | Violates I3, and the stream would wait for the early deletions. |
| The relay sends the keys to delete | It can only read rows that were written after the narrowing, so this violates I3 too. |
| **The subscriber deletes by the filter's condition** | Chosen. No row is transferred or compared. |

The relay has only the filter's node tree. It converts the rejected rows to the conditions that already select the rows of a removed partition, which compare in the same way on every server. `%` and functions therefore still need a copy.
The offer is a suffix of the `CopyRequired` message, so every reader that ignores it, and an applier that declines it, has the earlier behavior.

Prepared transactions of the table have the rows of the earlier filter. The applier reports them as a lock conflict of DDL, whose protocol rolls them back, applies only this entry, and prepares them again. That costs two sessions.

A table below 1 MiB is still copied. The first version had no such limit, and 23 of the 128 scenarios that alter a filter then failed, because they narrow a filter in order to get a paused copy.
Others would have passed without testing that. The copy of such a table is no slower than the two sessions.

The rows are still saved, because a local row can satisfy the earlier filter too.

With the removed rows on every page of 20 million, removing 1% took 16 s and 10% took 18 s (one run, on one disk with two other copies). The cost is for each page, which gets a full-page image in WAL.
With 5,000 transactions in doubt, the sessions alone make the pause 2.2 to 2.6 s at 200,000 rows (two runs, busy).

## Rows that leave the earlier filter of a widening

The earlier slice requires a `DELETE`, and the copy then inserts the row with default values. The stream paused in order to keep its subscriber-only values.

| Option | Result |
|---|---|
| Pass the UPDATE, and keep the row | Readers would see a part of the added rows. |
| Delete the row, if the table has no value or trigger of its own | Built, and used for such tables. The transaction stays in its batch. |
| Also delete and save it otherwise | Rejected: a widening would start to move values to the saved rows. |
| Store the row, and follow its key only at the switch | Rejected: that reads the log of the whole copy during the pause, and a row that returns earlier needs its values at once. |
| **Store the row, and follow its key in the stream** | Chosen; package `apply/movedrows`. |

The relay keeps no state. It reports every change of a key in the added rows, and the applier drops the reports for keys that are not in a set of hashes, so only transactions on moved rows leave their batches.
A prepared transaction's keys are invisible to the next session, so they are also committed separately.

Restoring the values in the Copy entry alone would make the pause grow with the copy's duration, by an `UPDATE` of each moved row. Each pass therefore restores the rows that the early insertion has,
and the entry only looks each one up. That lookup still grows with their number, which is limited to 500,000.

A row is stored as the text of its record, and is read back by a cast to the table's type, inside the owner's executor. It passes through a setting, because the views of `ShareRows` would lock their names until a verdict.
Without proof, as after `ADD COLUMN` or a rewind, the row is saved instead.

Not built: an UPDATE that was prepared before the widening still pauses the stream at its verdict, if the table has subscriber-only columns.

## Independent test

A model that had not written the code moved regions between two subscribers (PostgreSQL 15 and 18), one narrowing and one widening in the same transaction. The table had 64,000 rows, TOAST values and a subscriber-only column, and was hash-partitioned in the second run.
About 120 transactions a second moved, rekeyed, deleted and inserted rows, and up to 30 were in doubt. A trigger of the publisher wrote a ledger, against which each reader's snapshot had to be the whole earlier or the whole later slice.

Two runs of 4 and 6 minutes had 43 splits, 20 series of three changes of one filter without waiting, and 25 uses of `repair --key` for edited, missing and extra rows. There were 64 kills or pauses of the appliers, the relays and the subscribers.
No reader saw a partial copy. The second run ended with equal rows, and no row that stayed in the slice lost its subscriber-only value. The first run's check of those values was wrong for the narrowed side, and that run ended at the stop below.

Two of the series stopped with unknown keys. The second widening had paused the stream, the filter changed again during that pause, and rows crossed it in both directions (`hasAmbiguousReentry`). Release 0.4.0 has the same rule.
The manual lacked the case, and now names it. The second run continued after it had cleared that column and run `resync --table`.
