# The TOAST values of a row that enters a row filter

## Problem

An UPDATE that moves a row into a row filter becomes an INSERT, but WAL has only the pointer of an out-of-line value that the UPDATE leaves unchanged.
Built-in replication stores NULL. Release 0.4.0 stopped until `resync --table`. Freight's `reroute_order` is such an UPDATE once `destination` has 2,000 incompressible
characters, and billing's column list rules out `REPLICA IDENTITY FULL`.

The target was 20 such moves a second into a large region, some prepared and some overwritten directly afterwards, without a stop, a wrong snapshot or 2 s of lag.

## Options

| Option | Result |
|---|---|
| Copy the table | An earlier prototype ran 19 copies in 20 s at 10 moves a second, with 3.4 s of lag for 12,000 orders (not repeated). **Kept as the last fallback.** |
| Read the chunks by their OID when a stream needs them | The same prototype showed that `pg_read_all_data` suffices, and `SELECT` on the table does not (repeated). **Kept as the second fallback.** |
| Read them in a new snapshot when the decoder meets the UPDATE | Built as a mutation of the final code; the test with a concurrent reader then needs a copy. A replaced value is invisible from that commit on, long before pruning, and one that the moving transaction replaces is never visible. |
| Read them in a snapshot that precedes the UPDATE | Alone it misses the values that lived between two snapshots, and those that the moving transaction has written; both tests fail. A PREPARE that inserts and moves a row could then not be prepared. **Chosen**, with the next. |
| Keep the values that recent WAL has written | Covers exactly what those snapshots lack. **Chosen.** |
| Mirror the TOAST pages from WAL | Not built. The deletion of a chunk logs no data, but the chunk is in a page image or an insertion since the last checkpoint. That needs no connection and would cover a relay's downtime, at the price of storing all TOAST traffic of a checkpoint interval, and it needs `full_page_writes`. |
| Store every value of a filtered table on the relay | Not built. It doubles the TOAST storage, and needs an initial load. |
| Insert a placeholder, and commit only with the transaction that replaces it | Not built. A verdict between the two must be a commit of its own (P3), and freight has 400 a second. Constraints and triggers would see the placeholder. |

## Design

The log has the pointer and the UPDATE's LSN in place of the unchanged tag, but only if the UPDATE changes the replica identity. That is a function of WAL, so relays still
have equal logs. The values are in separate files, which differ between relays, are not synced, and may be lost at any time. In a rolling upgrade, one relay's log has the
pointer where the other's has the plain tag; the second then answers with a copy, and both give the subscriber the same rows.

**Two snapshots.** A transaction that replaces the value commits after the move's record. A snapshot therefore has the value if all WAL that preceded the snapshot had been
processed before that record. One connection keeps its snapshot until that holds for the other's. They alternate every 0.1 s, and give up after 20 s.

**No lock while sending.** A `SELECT` keeps its lock while the server waits for a paused client, and `statement_timeout` does not interrupt that wait. The chunks are read
into variables in a subtransaction that is rolled back, and then fetched from a cursor. With the relay paused during the read of a 200 MiB value, its three backends held no relation lock.

**Identity of a value.** In a snapshot that does not contain the mover, a value with that OID is the right one: the OID is not free before the value is deleted and pruned. In a later
snapshot, the sizes must match, and `xmin` must be the mover or must not follow the reference's `OldestOpenXID`; see [A reused OID](#a-reused-oid).

Saved values are keyed by LSN, so they are discarded from the fork on before the relay follows another history.

**A value that is lost.** A Commit entry requires a copy. A Prepare entry does so only once the log has its verdict, because the copy would otherwise send it again and require the next one.
Until then P3 permits no later commit, and the subscription is `blocked`. Staged rows whose later changes lack a value are refreshed in a new snapshot, which needs only keys.

## A reused OID

The first version accepted every `xmin` that precedes the mover's XID. `TestReusedToastOIDIsNotDelivered` shows that this delivered another row's value: two transactions with older XIDs are open at the move,
one replaces the value, `VACUUM` removes it, and the other writes a value of the same size with that OID. `pg_resetwal` stands for the wraparound of the OID counter.

**Proof.** Let X have written another value with the OID. The original was then pruned, so a transaction D had deleted it. D precedes X: if X had its XID at the pruning, it held back the horizon, and otherwise it got a later one.
D deleted the value after the move, and unless it is the mover, only once the mover had released its row lock. So D was neither ended nor prepared while the mover was open, and `OldestOpenXID` <= D < X.
X is not the mover, because nothing that the mover or a later transaction has deleted is pruned before the mover's end.

The decoder computes `OldestOpenXID` from the ends of all transactions and from `RUNNING_XACTS`, in a window of 65,536 XIDs that its checkpoint (version 6) stores. A transaction in doubt does not hold it back.
A long open transaction does, and then costs a copy for a younger value that neither the ring nor a snapshot from before the move has. After an upgrade the bound is unknown until the next `RUNNING_XACTS`.
Relays that started at different positions can have different bounds for a short time; each is sound.

| Option, judged by reading | Why it was not built |
|---|---|
| A digest | WAL has none, and the relay never saw the value |
| The bound from `RUNNING_XACTS` alone | It is up to 15 s old, so a relay's restart would copy a table whose recent rows move |
| The open transactions that the decoder knows | A transaction can have an XID and no record, as both have in the test |
| Watch later WAL for a write of that OID | It needs no format change, but each read would wait for the decoder, and a restart or a refill would lose the knowledge |

## Results

These are single runs on a machine with a load average above 70, so the times are upper bounds and no measure of speed.

| Case | Result |
|---|---|
| Freight at 1,000 transactions a second, 2 million orders in the region, 970 moves in 45 s, 30% prepared, 50% overwritten in the same or the next transaction | No copy; largest lag of 2,123 samples 68 ms |
| One UPDATE moves 100,000 rows of 2.5 kB; another 60 rows of 3 MiB | No copy; relay RSS 132 MiB |
| A value of 200 MiB, and one of 210 MiB in lz4 | No copy; relay RSS 487 MiB |
| Fault campaign with `move_document`, 44 faults with a standby | No violation; two copies for lost values |

## Wrong guesses

- That a PREPARE can always read its value, because the old row is still live. It cannot if it has written that value itself.
- That the first tests read the publisher. The relay starts at the last checkpoint's WAL, and so had their values from there. They now restart it first.
- That a failover keeps every value below the fork. The relay can prove the shared history only up to its last fingerprint, and discards the values after that.

## Independent test

A model that had not written the mechanism ran freight with two relays, two warehouses, a synchronous standby and the manual's minimal role, whose defaults had timeouts of 1 s for
transactions. A writer moved 22 rows a second in five ways: alone, overwritten in the same or the next transaction, prepared, and rolled back. It stored each value's hash in the row,
and a reader and a trigger on each subscriber compared the two. The three runs used PostgreSQL 18 with pglz, 15 with lz4, and 15 with partitions. The machine was busy, so the times are only hints.

| Case | Result |
|---|---|
| No fault, and the kill of either relay | No copy, and at most 0.55 s of lag |
| An applier's kill, VACUUM, the publisher's restart, and a failover | No copy |
| A backlog of up to 2 minutes | The snapshots stayed 0.2 s old |
| VACUUM FULL under that load | Four of six lost one to three values, and copied the table. A rewrite gives the chunks its own XID, so the older snapshots lack them. |
| All of these | No wrong value, and equal tables at the end |
| `CREATE INDEX CONCURRENTLY`, `REINDEX CONCURRENTLY`, `DETACH CONCURRENTLY`, `TRUNCATE` | At most 0.9 s on an idle publisher with small tables |
| One row of an unpublished table, updated by one client | Little difference at 1,000 updates a second, but a maximum of 9,000 a second in place of 19,000. Renewing the snapshots every 25 ms did not help. |

It found two defects.

- **A bulk UPDATE delayed other tables.** Five updates of the key of 400 MB, in a filtered table that no subscription had, delayed another table's moves by 19.7 s, because the collector's queue is in LSN order.
  Beyond 20 s they cost a copy. The collector now serves waiting streams between two batches, and the same run has 0.13 s.
- **A relay that was paused during a send kept its snapshot without a limit.** The buffers of the loopback interface hid that. The connections now set `tcp_user_timeout`.
