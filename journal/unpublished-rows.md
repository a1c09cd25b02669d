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
