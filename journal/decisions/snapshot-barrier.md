# A barrier before a swap

**Problem.** A swap gives a staging table, which many transactions have filled, the name of an empty table. A snapshot that precedes some of those transactions then sees a part of the copy.
The applier awaited the primary's snapshots, and refused to swap if it found a sign of a standby. A standby without a slot, `wal_keep_size` or an archive leaves no sign while it is disconnected
(`swap_shows_partial_copy_on_restarted_standby.sh`, variant `default_settings`).

**Decision.** After the last change of the staging tables, the applier inserts a row into `pgfanout.snapshot_barrier` and runs `VACUUM (FREEZE)`. It swaps only if `relfrozenxid` has passed that row.
That proves that the primary has no earlier snapshot, and puts a record into WAL that any standby replays only after its earlier snapshots have ended or were canceled.
The wait for readers remains, but its result no longer decides anything.

| Option | Result |
|---|---|
| More signs of a standby | There is none to find. |
| Never swap unless `wal_level = minimal` | Correct, but an earlier prototype measured an initial copy of 390 instead of 940 thousand rows a second without the swap. That was not repeated. |
| Delete the row, vacuum, and require an empty table | An earlier prototype did that. It needs one more commit, and depends on `vacuum_truncate` and on an exclusive lock. |
| Freeze the row | Chosen. `TestBarrierExcludesEarlierSnapshots` shows the recovery conflict on PostgreSQL 15 to 18, and that a snapshot or a prepared transaction on the primary fails the barrier. |

**Cost.** A transaction that is prepared at the copy's position now prevents the swap, because its XID holds back `VACUUM`. The rows are then inserted at once. An open transaction that has written,
or a running `ANALYZE`, causes the same retries as a reader.

The signs of a standby still prevent a swap, though no longer for correctness: the barrier would cancel the standby's queries. Deleting those conditions from `is_swappable` is all that a swap beside a standby needs.
