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

**Cost.** A transaction that is prepared at the copy's position now prevents the swap, because its XID holds back `VACUUM`. It causes the same retries as a reader, and so do an open transaction that has written
and a running `ANALYZE`.

The signs of a standby [no longer prevent a swap](first-copy-in-production.md).

## Independent test

A model copied a table of 8 MB in each situation, and compared its OID.

| Situation | Swaps in 0.4.0 | First version | Now |
|---|---|---|---|
| First copy: idle, with short readers, with a writing or a prepared transaction in another database, or with an `UPDATE` in doubt on the publisher | Yes | Yes | Yes |
| First copy with an `INSERT` in doubt, which is prepared before it | No | No | No |
| First copy with continuous short readers, and short writers in another database | Yes | No | Yes |
| Added table, beside a prepared transaction that soon ends | Yes | No | Yes |
| Added table, beside a transaction that stays prepared | Yes | No | No |
| First copy with continuous short readers, and a transaction of another database that outlasts the timeout | Yes | No | No |

The first version waited only for the transactions that were running at the barrier, but a later snapshot takes its `xmin` from the oldest XID of any database. The wait now tests the condition of `VACUUM` itself,
and the special case for prepared transactions is deleted. In the last two situations PostgreSQL writes no record that cancels a standby's earlier snapshots, so there is no proof.
Under a load that has a transaction in doubt at nearly every position, an added table is therefore inserted, and the stream pauses for that time.
