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
| Progress of the comparison | Chunks with index lookups, or one hash join | One join, without an estimate. Lookups read randomly once the table exceeds the memory, and a scan in chunks can miss a row that a local `UPDATE` moves. |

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
| The stream deletes a key after the snapshot, the early insertion adds it, and the stream inserts it again and waits. With 300 hot keys, one copy used up its three attempts. | Not changed. The copy is correct, but the pause then includes the missing rows. The manual names the case. |

The tests of the swap beside the stream had been deleted with that swap. `TestOpenReaderDoesNotDelayAddedTable` covers the open reader of one of them again.

## Twenty million rows

`testbed scale copy-added` and `copy-widened` ran side by side at ce5f610d, on 32 otherwise idle cores with PostgreSQL 18 and 5,000 transactions in doubt. The rows were equal after every run.
Each cell has the longest lag of another table, and in parentheses the duration of the copy, in seconds. All nine lags exceed the target of 2 s. Release 0.4.0 has no such scenario, and was not run.

| Run | Added table | Widened filter | `resync --table` |
|---|---|---|---|
| 1 | 4.10 (244) | 9.48 (316) | 2.28 (100) |
| 2 | 5.41 (226) | 8.22 (294) | 2.23 (88) |
| 3, with a busy host | 3.87 (296) | 2.05 (402) | 3.28 (138) |

The relay used at most 284 MiB, and the applier 152 MiB. The remaining pause has not been profiled.
