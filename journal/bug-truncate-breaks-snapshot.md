# An older snapshot sees a truncated table empty (open)

**Found by** an independent test of known limits, by a model (`known/truncate_breaks_snapshot`).

**Symptom.** A `REPEATABLE READ` transaction of the subscriber that first reads a table after a replicated `TRUNCATE` and reload finds no row,
although its other tables have the earlier state. A reader of the publisher sees the same.

**Cause.** `TRUNCATE` replaces the table's file, and so is not MVCC-safe.

**Attempts,** both with plain SQL on PostgreSQL 18, and neither built into the applier:

- Waiting for older snapshots, as a swap does, fails. No snapshot existed when the truncating transaction checked, and a reader that began before its commit still found 0 rows.
- `DELETE` is correct. For 2 million rows it took 1,703 ms instead of 2 ms, in one run on a busy machine. It stalls the stream in proportion to the table, frees
  no space, fires other triggers, and reaches the subscriber's own publications as deletes. It was not adopted.

**Avoidance.** A reader that runs `LOCK TABLE ... IN ACCESS SHARE MODE` before its first query is not affected.

**Test.** The script, which is expected to fail.
