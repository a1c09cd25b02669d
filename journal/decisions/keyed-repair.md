# Repair of selected keys

`repair` of one row took 19 s beside 9 million rows, and failed behind 10 million pending rows (single runs at 10f5c061).

The plan was a *keyed copy*: a paused copy without ranges, whose pending keys are the requested ones and all that have changed since the position. The prototype needed 0.7 to 1.0 s behind 1,000 changes.
I did not build it, for these reasons, none of which is measured:

- It commits the whole backlog of all tables in one serial transaction, and reads every changed key of the table from the publisher again.
- Its staging table is partial, so the fallback to a full merge would delete all other rows.
- Tables without a key, with triggers or with unpublished actions would still need the old write path, so nothing could be deleted.

`repair` instead keeps its comparison at the subscriber's position. `--key` and `--conflict` replace the scans by lookups, and keep only the backlog of those keys.
Integer, UUID and plain text keys are formatted locally, where the publisher had printed the key of every pending row. Without a selection, the keys beyond 64 MiB go through an external sort.

`repair` without a flag still scans at a conflict, because it promises to correct every row. Correcting the conflict first and scanning afterwards would let the applier prepare transactions that lock the other differing rows.
A keyed repair does not record the table's files as accepted, so it hides no local `TRUNCATE`.

[`resync --rewind`](rewind.md) does use a keyed copy, because no log has the rows at its position.

## Behind a backlog

Single runs on a busy machine, behind 10 million inserted rows: `repair --table` took 56 s with a peak of 286 MiB, against 228 MiB behind one million.
`--key` converted every value of every pending row before it compared the key. It now rejects a change by one column, and needed 7 s of CPU time; `--conflict` needed 6 s.
It reads the log twice, because a PREPARE precedes its verdict, and so still misses 2 s behind such a backlog. The relay would have to select the changes, which was not built.

`--key` and `--conflict` use the write path of the full `repair`, so there is no second one to delete.
Without a backlog, both took 0.12 to 0.75 s on a table of 2 million rows under writes (busy). That run killed the command, the applier and the relay at random times, and the table was equal at its end.
