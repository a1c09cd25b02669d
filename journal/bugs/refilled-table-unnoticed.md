# A local TRUNCATE went unnoticed after new rows and ANALYZE

**Found by** an independent test of an earlier fix, by a model (`partial/truncate_then_refill_goes_unnoticed`).

**Symptom.** After `TRUNCATE`, `INSERT` and `ANALYZE` on the subscriber, the state stayed `streaming` with 1 of 1,000 rows.

**Cause.** A new file with rows and statistics looked like the result of `VACUUM FULL`.

**Fix.** Two more signs prove a truncation. `ExecuteTruncateGuts` takes the numbers of the heap's file and of the next one in succession, whereas a rewrite
takes two OIDs for types in between. That needs an index, and no other session may take several OIDs in that moment. Otherwise, a table that has had no
UPDATE or DELETE must still have a row that is older than its file, because `VACUUM FULL` and `CLUSTER` keep each `xmin`.

**Rejected designs.** Requiring such a row of every table would stop at `VACUUM FULL` of a counter. Storing the `xmin` of one row would also cover a later rewrite, but
would stop at `pg_repack`, which inserts all rows again.

**Test.** `testbed/compat/testdata/refilled_tables.txt`.

**Cost.** A table without updates and deletes that is set `UNLOGGED` and `LOGGED` between two checks now needs `accept_table`.

**Open.** A `TRUNCATE` that new rows and a rewrite follow between two checks leaves the same files and rows as a local `DELETE` and that rewrite
(`truncate_then_refill_and_rewrite_goes_unnoticed`). In a table that has updates or deletes and no index, so do new rows and `ANALYZE`. Only `verify` finds those.

**Further attempt,** in plain SQL on PostgreSQL 18. `n_tup_ins - n_ins_since_vacuum` grows at a `VACUUM` or `TRUNCATE`, and survives a rewrite: it went from 0 to 1,000
when another session inserted the new row. It stayed 0 when the truncating session did so at once, as the script does, so it was not built.

**Attempt that was built and undone** (54d1bfed). The checks stored the number of rows in the first and last 32 blocks of each leaf, with the server's count of its deletes. A new file
was a loss if it had less than half of the rows that later deletes leave, and none as old as the record. That passed the script and its variant, but it was no proof:

- A reload of as many rows still went unnoticed, as a second script showed. By design, so did any table that receives deletes.
- Sessions report their deletes late, so by reading, a large local DELETE and an `ALTER TABLE` could stop a correct subscription.
- Every check read up to 128 more blocks, and with `track_counts = off` the first version rewrote its record each time.

**Second attempt that was built and undone** (78a7cfe5, 3d600951). A new file without a row version from before the last check made the applier compare the table with the publisher,
through the relay and beside the stream. Both servers counted their rows in 65,536 hash buckets, and a deficit of unchanged rows blocked the subscription. That passed the script, its
variant and a reload of as many rows. An independent test of it, by a model, found five faults. Three were corrected: an owner's function ran as the applier, and an old open transaction or a
foreign partition hid the loss. It was undone for the rest, which was worse than the bug:

- After `skip` had kept a local row, a plain rewrite blocked the subscription. `maintenance/rewrite_after_skip_blocks` keeps that from returning.
- The documented pool of 6 had no connection for it, so `wait` stalled for 27 s.
- By reading, the owner of a schema could still redirect the applier's query with a rename.
- Each `pg_repack` of a subscriber scanned the publisher's table, and yet a trigger, a lock or any failure of the scan let `wait` succeed.

An automatic copy instead would delete the subscriber's own rows.

**Closed** by [a proof or a copy](../decisions/changed-files.md), which replaces the rules above.
