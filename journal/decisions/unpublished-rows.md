# Rows that no publication needs

## Problem

The change log held every table. Writes to an unpublished one filled `max_log_size`, and a stopped subscriber lost its slot.

## Options

| Option | Result |
|---|---|
| Drop a row when its record arrives | Not built. It saves conversion and spilling, but a table can be published while the transaction is open. Its copy would have to wait for all open writers. |
| Drop at COMMIT, and keep an empty entry with the XID | Not built. Small transactions would still fill the log. |
| Drop at COMMIT with no entry; keep a PREPARE whole | Chosen. It depends only on WAL, and no copy waits for an open or prepared transaction. |

One race remains. A commit that waits for a synchronous standby is in WAL but in no snapshot. If its table is published in
that time, neither the log nor the copy has its rows. The decoder therefore keeps the XIDs of omitted commits for each table,
and the entry that publishes the table lists them; a copy rejects a snapshot that lacks one. The highest omitted XID alone would
make a copy wait for unrelated older transactions. `RUNNING_XACTS` records, which a busy server writes every 15 s, show
which commits have become visible, and so bound the lists.

A subscription whose publication was dropped stops at the next change of an unpublished table, so that one change is kept.

## Open and prepared transactions

Dropping rows at COMMIT left two ways for an unpublished table to do harm. A load of 400 MB filled a volume of 256 MiB with spill
and stalled the relay, and prepared writes still filled `max_log_size`.

| Option | Result |
|---|---|
| Compress the spill | Not built for these rows. A larger or incompressible load fills the volume as before. |
| Discard all such rows, and copy the table if it is published before the commit | Not built. Publishing a table with 1,000 pending prepared transactions would copy it 1,000 times, and none would arrive as prepared. |
| A budget shared by all transactions, or refilled by published bytes | Not built. It depends on history, so relays that were upgraded at different LSNs could disagree about an entry for a long time. |
| Discard beyond 16 MiB in one transaction, and report the table as rewritten if it is published by the commit | Chosen. The existing handling of a rewrite then copies it. |
| Keep a PREPARE's unpublished rows in a row file that no limit counts, and delete it at the verdict | Chosen above 2 KiB. Smaller ones stay in the entry, because a file for each would slow the decoder. |

The load of 400 MB now passes on that volume, and 200 prepared transactions of 1,000 rows each lose no slot at a `max_log_size` of
1 MiB. What remains: each open or prepared transaction can hold 16 MiB, and the log still grows by the headers and up to 2 KiB
of each PREPARE, and by the DDL of unpublished tables. If a failover erases a verdict and the table is published before the next
one, the deleted rows are needed, and the subscription stops with a failure.
