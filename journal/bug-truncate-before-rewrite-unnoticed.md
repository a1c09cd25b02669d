# A local TRUNCATE went unnoticed after new rows and a rewrite

**Found by** an independent test of an earlier fix, by a model (`partial/truncate_then_refill_and_rewrite_goes_unnoticed`).

**Symptom.** After `TRUNCATE`, `INSERT` and `VACUUM FULL` or `ALTER COLUMN TYPE` between two checks, the state stayed `streaming` with 1 of 1,000 rows.

**Cause.** The rewrite replaces every [sign](bug-refilled-table-unnoticed.md) that a truncation leaves in the catalogs.

**Fix.** The checks store the number of rows in the first and last 32 blocks of each leaf, with the server's count of its deletes. A new file is a loss if it has less than half
of the rows that later deletes leave, and none that is as old as the record. The record is void after a reset of the statistics, and for a minute after the stream has deleted a row.

With `track_counts = off` nothing is counted; the first version then rewrote its record in every check (`columns/idle_applier_rewrites_row_counts`).

**Rejected.** The statistics alone: `n_live_tup + n_tup_del` should fall only at a `TRUNCATE` or a vacuum, but the earlier attempt has shown that an INSERT of the same session can hide that.
An exact comparison of the counts: a session reports its deletes late, so a local DELETE and a rewrite would stop the subscription.

**Test.** "a local TRUNCATE is noticed after new rows and a rewrite" and the next scenario in `testbed/compat/testdata/refilled_tables.txt`.

**Cost.** Migration `008_row_counts.sql`. Each check reads up to 64 blocks of two leaves, and of up to 16 without a record. If a trigger, another session or a transaction that was prepared
over a minute ago deletes most rows, and a local `ALTER TABLE` rewrites the table before the statistics have that, the table needs `accept_table`.

**Open.** A reload with at least half of the counted number (`partial/truncate_then_reload_and_rewrite_goes_unnoticed`) has the result of `pg_repack`, apart from the values.
Neither is the sequence found in a table that receives deletes.
