# A rewrite hid a local TRUNCATE

**Found by** an independent test of an earlier fix, by a model (`partial/truncate_then_refill_and_rewrite_goes_unnoticed`, `partial/truncate_then_reload_and_rewrite_goes_unnoticed`).

**Symptom.** After `TRUNCATE`, `INSERT` and `VACUUM FULL` or `ALTER TABLE` on the subscriber, `wait` succeeded with 1 of 1,000 rows.

**Cause.** A new file counted as harmless unless something proved a `TRUNCATE`, and the rewrite erases every such sign.

**Fix.** A new file is harmless only if it has a row version from before the last check, which `VACUUM FULL` and `CLUSTER` keep. Any other table enters
`pgfanout.unverified_tables`, and the applier compares it with the publisher, through the relay and beside the stream. Both servers count their rows in 65,536 hash buckets:
first the publisher, then the subscriber once it has passed those commits, and after a deficit the publisher again, for the row versions that have stayed.
A bucket with fewer rows than both counts, in two rounds, blocks the subscription. Further rows and columns of the subscriber have no effect, and no row is changed.

**Rejected.** An automatic copy deletes the subscriber's own rows and can stop. `verify` needs the publisher's `dsn`, which an applier may lack. A sample misses the reload of a recent dump.
Stored keys or [row counts](bug-refilled-table-unnoticed.md) prove nothing for a table with deletes.

**A false stop with the same cause** was found by an independent test of applications, by a model (`applications/vacuum_full_analyze_of_queue_blocks`). After `VACUUM (FULL, ANALYZE)`, a queue
that the stream had just emptied counted as truncated. That guess from the number of `ANALYZE` runs is deleted, and the comparison decides.

**Test.** The scripts, `partial/rewrite_under_load_blocks` and `testbed/compat/testdata/refilled_tables.txt`.

**Cost.** A local `ALTER TABLE` with a rewrite, `pg_repack`, or `VACUUM FULL` of a table with only recent rows causes one scan on each server, and `wait` lasts until its end.
That comparison also blocks for rows that a local DELETE or UPDATE or a `skip` has left missing or different; `accept_table` ends that.

**Limits.** A table with `REPLICA` or `ALWAYS` triggers or rules, or one that the applier's role cannot read, is not compared. Only boolean, integer, `numeric`, `uuid`, date and timestamp
columns are hashed, and text if the encodings are equal. The subscriber's own rows can fill a bucket. While the comparison keeps failing, as without a publisher, it is retried, but no longer delays `wait`.

**Found afterwards** by an independent test of this fix, by a model (the scripts in `maintenance`).

- An owner who changed a column's type or the name's relation during the publisher's scan ran a function as the applier. The count now locks the table, checks its description again, and is rolled back.
  By reading, the lock does not exclude a rename of the schema between that check and the query.
- An old open transaction excluded all later rows from the last count, which now uses the whole snapshot. A foreign partition failed the scan, which now reads the leaves.
- Open: a pool of 6 has no connection for the comparison (`small_pool_never_compares_rewritten_table`), and a row that `skip` has kept blocks after a rewrite (`rewrite_after_skip_blocks`).
