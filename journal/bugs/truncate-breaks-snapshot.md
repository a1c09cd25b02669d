# An older snapshot sees a truncated table empty (a limit of PostgreSQL)

**Found by** an independent test of known limits, by a model (`known/truncate_breaks_snapshot`).

**Symptom.** A `REPEATABLE READ` transaction of the subscriber that first reads a table after a replicated `TRUNCATE` and reload finds no row,
although its other tables have the earlier state. A reader of the publisher sees the same.

**Cause.** `TRUNCATE` replaces the table's file, and so is not MVCC-safe.

**Attempts,** both with plain SQL on PostgreSQL 18, and neither built into the applier:

- Waiting for older snapshots, as a swap does, fails. No snapshot existed when the truncating transaction checked, and a reader that began before its commit still found 0 rows.
- `DELETE` is correct. For 2 million rows it took 1,703 ms instead of 2 ms, in one run on a busy machine. It stalls the stream in proportion to the table, frees
  no space, fires other triggers, and reaches the subscriber's own publications as deletes. It was not adopted.

**Why no acceptable fix exists.** `TRUNCATE` unlinks the only file that has the old row versions, and no setting makes a reader of an older snapshot fail instead.
A fix must therefore keep those versions, or exclude every older snapshot.

- Only `DELETE` keeps them. For 3 million rows (260 MB) on PostgreSQL 18 it took 1.0 and 1.6 s, wrote 374 MB of WAL and freed nothing; `TRUNCATE` took 0.08 and 0.09 s
  and wrote at most 28 kB (two runs each, on a busy machine). Every later transaction waits meanwhile, and a reloaded table needs twice its space.
- Choosing `DELETE` only while an older snapshot exists leaves the race of the first attempt, and on a subscriber with readers it nearly always chooses `DELETE`.
- Choosing it only for small tables would pass the script, but would leave the anomaly for the large ones, so no reader could rely on it.
- Excluding older snapshots means ending the sessions of readers that may never touch the table.

**Avoidance.** A reader that runs `LOCK TABLE ... IN ACCESS SHARE MODE` before its first query is not affected.

**Test.** The script holds such a snapshot on both servers, and requires the subscriber's to show what the publisher's does.
