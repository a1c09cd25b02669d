# Pending keys: copies with a short pause

## The problem

`resync --table` of 20 million correct rows paused all other tables for 73 s, and adding that table for 30 s on a subscriber with a standby (single runs at 10f5c061, which I did not repeat).
An earlier prototype had shown that the pause of an unchanged table is almost entirely comparison, and had reached 0.6 to 2.1 s at 3 and 9 million rows.
That prototype ignored DDL, crashes, triggers, composite keys, owners and saved rows.

## The decision

Outside a set of pending keys, and the changes that the staged rows lack, the subscriber's table equals its staging table. `internal/apply/copier/pendingkeys.go` has the algorithm.
The Copy entry is still the only commit of a row, and no phase was added to `copyPhase`.

| Question | Options | Choice |
|---|---|---|
| Where the fact "compared" is kept | A column of `pgfanout.copy_tables`, or the life of one connection | The connection. A stored fact needs its own invalidation at a second `resync --table`, a subscriber's failover, a skip and a pause. Each of those ends the connection anyway. A restart of the applier repeats the comparison. |
| How the connection survives | It leaves the fence, as in the prototype, or it takes a lock that names its epoch | The lock. Every other fence terminates the connection, and it joins the session again before it commits. |
| An added, empty table | Pending keys as for any table, or the entry's changes go directly to the table | Directly, as in a first copy. That also covers a table without a key, so the swap beside the stream and its retries were deleted. |
| Exchanged unique values and identity columns | A keyed variant of the reinsertion, or the full merge | The keyed merge runs in a subtransaction, checks that no key is left, and otherwise falls back to the full merge. The reinsertion joins `WITH` queries, and is quadratic with nested loops. |
| Which tables | Only large tables, or all | All, up to 50. There is no threshold to tune, and the scenarios with small tables run the path. |
| Progress of the comparison | Chunks with index lookups, or one hash join | One join. Lookups read randomly once the table exceeds the memory, and a scan in chunks can miss a row that a local `UPDATE` moves. For the remaining time, the two scans and the join each raise an `INFO` message for a random row in 1,000. A cursor would show nothing until the hash join has partitioned both tables. |

The early insertion changes no committed row, so the saved rows need no new rule. A row whose `xmin` is the open transaction has only staged values and defaults, and is deleted without saving.

### The log behind an old transaction

The switch read the log from the oldest active LSN three times. In the prototype, a million commits added 0.6 s (not repeated). The plan was to advance the oldest active LSN itself, but slots, TOAST values and
`cutover` rely on it too. Instead, each snapshot beside the stream carries a summary up to the first commit that it lacks: the unresolved PREPAREs, whether each overlaps, and the last redefinition.
The verdict's `ChangedTables` message stands for the rows of a summarized PREPARE. A PREPARE with DDL ends the summary. I did not measure this part alone.

## What failed

The first version, at 20 million rows with 5,000 transactions in doubt, paused for 3.4 s (added table) and 9.4 s (widened filter), in one run each. `auto_explain` at 2 million rows showed three causes:

1. Removed pending keys stay as dead rows, because the open transaction and those in doubt prevent pruning. Each scan cost about 0.8 µs for each key that had ever been pending, and the entry had ten scans.
   `TRUNCATE` would lock out the refresh. The keys now have an indexed pass number.
2. The refresh deleted its keys from the staging table with a hash join, so no pass was shorter than a scan, and the passes ended early. It now uses the index, if that has the key.
3. The entry ran all five statements of the merge on the rows that it had itself inserted. It now replaces those first, which usually leaves nothing to merge.

Other mistakes:

- `pgfanout.execute_with_identity` starts a subtransaction, so the early rows had another `xmin`, and were never corrected. A test under load found that: all six attempts were rolled back.
- A rejected `DROP TABLE` of the table of pending keys stopped a copy that had worked before. Any rejection of the early work now only selects the full installation.
- Two scenarios took the `xmin` of a copied row for the time of the copy's commit. They now record the prepared XIDs in the copy's transaction.

## What it costs

The copy takes longer, because one backend inserts into an indexed table, where a swap or a rebuild built the indexes afterwards. The open transaction prevents pruning for that time.
In the run of the first version, the added table took 257 s, and the widened filter 336 s.

## Independent test

A model that had not written the code ran 87 copies (added table, widened filter, `resync --table`) of 100,000 or 200,000 rows on PostgreSQL 15 and 18. The load had inserts, updates of keys, exchanged unique values,
deletes, TOAST values, `TRUNCATE`, added columns and eight clients with prepared transactions. The tables had a foreign key, and variously an ordinary owner, a subscriber-only column, a second unique index and partitions.
The applier and the relay were killed, and the subscriber was crashed, in every phase but `catching_up`, which was too short to hit. Every copy that ended had the publisher's rows, and a concurrent reader never saw a part of one.

| Finding | Result |
|---|---|
| With a second unique index, one key that the stream changed after the snapshot made the early insertion fail, so all missing rows were inserted during the pause. | The insertion has `ON CONFLICT DO NOTHING` for such a table, and the key stays pending. PostgreSQL rejects that clause beside a deferrable constraint or a rule, so those tables keep the fallback. |
| In an empty partition, the lookup of the early insertion used another index that starts with a key column. 2,000 rows read 1,999,000 index entries, and one copy of 200,000 rows had not ended after 100 s. | The statement completes its lookups before it inserts. The stream's ordered lookup was not tried, because this plan is correct for the size that the lookups now see. |
| The stream deletes a key after the snapshot, the early insertion adds it, and the stream inserts it again and waits. With 300 hot keys, one copy used up its three attempts. | Fixed later; see [keys that the stream inserts again](#keys-that-the-stream-inserts-again). |

The tests of the swap beside the stream had been deleted with that swap. `TestOpenReaderDoesNotDelayAddedTable` covers the open reader of one of them again.

## Twenty million rows

`testbed scale copy-added` and `copy-widened` ran side by side at ce5f610d, on 32 otherwise idle cores with PostgreSQL 18 and 5,000 transactions in doubt. The rows were equal after every run.
Each cell has the longest lag of another table, and in parentheses the duration of the copy, in seconds. All nine lags exceed the target of 2 s. Release 0.4.0 has no such scenario, and was not run.

| Run | Added table | Widened filter | `resync --table` |
|---|---|---|---|
| 1 | 4.10 (244) | 9.48 (316) | 2.28 (100) |
| 2 | 5.41 (226) | 8.22 (294) | 2.23 (88) |
| 3, with a busy host | 3.87 (296) | 2.05 (402) | 3.28 (138) |

The relay used at most 284 MiB, and the applier 152 MiB.

## The profile of that pause

I logged every slow statement of the subscriber, first at 0.1, 4 and 8 million rows in memory on a busy machine, and then at 20 million rows on the disk of an idle one.

**My first guess was wrong.** I expected scans of dead rows, which the open transaction keeps from being pruned. They exist, in `pgfanout.positions`, but cost 35 to 65 ms a session.
At 100,000 rows the pause was already 2.0 s, and at 8 million 2.0 s (single runs, busy). Most of it did not depend on the table at all.

| Cause | Measured | Change |
|---|---|---|
| The Copy entry began a new session. With 5,000 prepared transactions, a recovery reads `pg_locks` several times, and all connections start cold. | 0.47 s, and about 0.15 s of cold plans in the entry (busy) | The session replaces only its stream, as it does for a failed relay. The Copy entry now starts 0.05 to 0.09 s after the last commit (idle, 20 million rows). |
| The 200 transactions that wrote the table were rolled back one after another, each with a flush, on a disk that the copy's WAL and checkpoints kept busy. | 2.0 to 2.6 s for the entry, although no statement exceeded 0.25 s (idle, 20 million rows). In memory it took 0.2 s, which hid the cause. | Up to 24 connections share their flushes. They hold a lock that every fence terminates, because a late rollback could end a transaction that the next session has prepared again. |
| The commit of `DROP TABLE` deletes the staging table's files, and cannot be terminated. The next fence waited for it, and the flushes of the resent PREPAREs were slow meanwhile. | 1.3 and 4.3 s | That backend leaves the fence just before its commit, and starts after the PREPAREs. |
| The passes ended at the first one that was not shorter than its predecessor, so one checkpoint could leave the Copy entry seconds of changes. | By reading; it may explain the earlier 8.2 and 9.5 s, which did not recur | `passes.go` continues after a slow pass. |
| For an added table, each pass tested again that the table is empty, by a scan of the uncommitted rows. | 0.16 s for each pass at 4 million rows (busy) | The test is omitted during a preinstallation. |

The run on the idle machine preceded the second and third change. It was a single run of three scenarios side by side on one disk, without a baseline, and its longest lags were 3.46 s (added table, copied in 250 s),
4.31 s (`resync --table`, 107 s), 3.25 s (widened filter, 319 s) and 3.09 s (added region with moved and reinserted rows, 240 s).

With all changes, and one scenario at a time on the disk, single runs on 8 cores gave 2.05 s (added table), 2.12 s (`resync --table`) and 1.32 s (widened filter). So the first two still miss the target.
At 600,000 rows on a busy machine, about half of the pause was the new session and the 200 resent PREPAREs on cold connections.

The session after the Copy entry remains. Continuing there too would need the resent PREPAREs, the table cache and the copy's tasks to be reset in place.

## Keys that the stream inserts again

The stream deletes a key after the snapshot, the early insertion adds it, and the stream's next `INSERT` waits for the open transaction. Deleting the early row does not help: a unique check waits for the inserting transaction regardless.

| Option | Result |
|---|---|
| The stream records its deleted keys in a table | Rejected by reading: it adds work to every batch, and prepared transactions would lock that table. |
| The early insertion omits the keys that a refresh has ever changed | Rejected: at 3,000 updates a second, the pause would include 600,000 rows after 200 s. |
| **A row is inserted only if it was absent at a time between two snapshots, and the refresh between them has not changed its key** | Chosen. The first insertion omits the stored keys, which it records one pass earlier. A later pass inserts a new key one pass after its refresh, and replaces its own rows at once. |

`TestEarlyInsertionOmitsKeysOfStream` toggles 150 keys. One case has no solution: if a unique index of the subscriber lacks the filter's columns, an order that moves into the earlier filter must become visible
at once, and meets its uncommitted copy. The manual names it.

[Changed filters](changed-filters.md) has the rows that leave the earlier filter, and the narrower filter.
