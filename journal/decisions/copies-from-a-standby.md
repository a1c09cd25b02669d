# Copies from a standby

## Problem

A copy reads every row on the primary, and `verify` sorts them all there. A standby is the usual place for such work, but a copy must know exactly which commits its rows contain.
On a standby `pg_current_snapshot()` omits the running XIDs, and a commit can be visible before it is on the primary.

## Options

| Option | Result |
|---|---|
| The standby's snapshot, bounded by its replay LSN before and after | Not built. The two differ under any load, and no SQL function tests an XID against that snapshot. The exported snapshot's file has the XIDs, but needs `pg_read_file`. |
| Read the ranges on the standby, and then refresh on the primary like an interrupted copy | The first plan; not built. The primary would read every key that changes during the whole copy. A table without a key could never use the standby, and neither could a refresh that is too large. |
| **Keep the primary's snapshot, and correct the standby's later one by TID** | Chosen. Only the keys that change between the two snapshots matter, which are a moment apart. The applier, resuming and the Copy entry are unchanged, and any range can fall back to the primary. |

A physical standby has the primary's TIDs. The relay looks up the changed keys in both snapshots, omits the union of their TIDs on the standby, and reads it on the primary. Sending those rows
with an arbitrary range would duplicate them after an interruption, so they go with the range of their block.

## Details

- **No `hot_standby_feedback`.** The first plan required it. The earlier snapshot on the primary already keeps every row that the standby's needs. `verify` holds one for the same purpose.
- **The proof of one history** is two commits of the primary with random names, which the standby must show before and after its snapshot. An LSN and a timeline would not tell two promotions apart, and need a replication connection.
- **Confinement.** A standby has no temporary view, so a `SECURITY DEFINER` function of the owner runs the query. A permanent one would block `DROP ROLE`, so each snapshot has its own, and they are also the markers.
  An owner that can name the function can make it `SECURITY INVOKER SET role = owner`, which passes a test of `current_user` and lets its code reset the role. The body therefore also tests `role` and `session_user`.
- **Buffer pins.** A `COPY` that waits for its client keeps a page pinned, and the replay of pruning waits for that, which under `remote_apply` delays commits. The function stores its result first, so it also serves tables that need no confinement.
- **Falling back, not waiting.** Without the key a copy reads the primary anyway, whereas a lost standby would otherwise stop every recovery.

## An imported snapshot is wrong on a standby

The first version exported one snapshot of the standby, which each range imported. In the first independent run, the first copy already contained a row that was committed after that snapshot, and the stream stopped at a duplicate key.

A standby keeps all running XIDs in the snapshot's `subxip`. If the snapshot is suboverflowed, `ExportSnapshot` omits that array, so the importer takes every running transaction for finished. It sees such a
transaction once that commits, and can set wrong hint bits before then. Two sessions on 18.6 reproduce the first effect in SQL alone. PostgreSQL's commit 79b101486c1 corrects it (bug 17846).
An overflow is ordinary. With `wal_level = logical`, the primary logs an assignment record for a savepoint that precedes its transaction's first write, and by reading, the copy's own confined queries are such savepoints.
The tests had missed it, because none committed a running transaction between the snapshot and a later range.

| Option | Result |
|---|---|
| Require a corrected release of the standby | Rejected: every other standby would silently go unused, including those of the tests. |
| Detect the overflow, and export again | Rejected: only the snapshot's file shows it, which needs `pg_read_file`, and one old transaction in doubt keeps every snapshot overflowed. |
| A new snapshot for each range | Rejected: the changed keys would grow for the whole copy, as in the first plan. |
| Sessions with their own snapshots, and a lookup of the keys in all of them at a table's start | Rejected by reading: each small table would wait for the running range of every session. |
| **Sessions with their own snapshots between the same two markers, and a lookup in each that reads the table** | Chosen. Each lookup reads the log since the primary's snapshot again, but only the first queries the primary. |

A session that the guard terminates takes its snapshot with it, so the next range opens new sessions, with new markers. `TestCopyFromStandbyOmitsCommitAfterOverflowedSnapshot` fails with the import.
A lookup in only the first session survived 16 copies under load, because the sessions start within milliseconds; `TestCopyFromStandbySessionsWithDifferentSnapshots` fails with it.

After the change, two runs of 7 and 3.5 minutes had 60 copies (widened filters, `resync` and `resync --table`) of a table with 64,000 or 160,000 rows, under savepoints and, in the first, transactions in doubt. The standby's replay was paused 18 times.
The standby was also killed 6 times, stopped 3 times, and promoted and then written 6 times. There were 19 attempts to terminate one of its sessions, 17 exclusive locks on the table, and 11 kills of appliers and relays. Every reader's snapshot and the final rows were correct.
The measurements below precede this change.

A review ran eight copies of 400,000 rows with `max_copy_connections = 4`, beside three writers with savepoints, changed keys and prepared transactions. In four, it terminated a reading session of the standby.
The relay opened its sessions 12 times and never fell back to the primary, and the subscriber equaled the publisher after each copy.

## Measurements

3 million rows of an ordinary owner, three alternating runs on a busy machine, in CPU seconds of each server's backends:

| | Primary | Standby |
|---|---|---|
| Without `copy_dsn` | 2.6, 2.3, 3.3 | |
| With it | 0.66, 0.69, 0.74 | 2.8, 2.7, 2.9 |

The primary's rest is its connections and a catalog check for each range, which has since lost its most expensive query.

## Tests

Each guard was disabled once. Without the TIDs the subscription stopped at a conflict. Without the primary's check of each range, a `VACUUM FULL` between the snapshots silently lost half of the rows.
The first two versions of that test passed without the check, because the rewrite had shrunk the table, or had followed the standby's snapshot. Without the guard on locks the standby's replay stalled.
