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
