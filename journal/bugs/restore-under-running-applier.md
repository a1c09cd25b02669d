# A restore beside an applier lost commits

**Found by** independent tests of the commands and of leads, by models (`operator/restore_under_running_applier_loses_commits`, `leads/applier_passes_removal_during_restore`).

**Symptom.** After `pg_restore --clean`, a running applier continued from the position in its memory. One that started during a restore deleted from a table that had yet to be loaded.

**Cause.** A session read its position once, and took any position as proof of the rows.

**Fix.** Each record and each confirmation compares the file of `pgfanout.positions` with the one that the session read. No session or command starts while that table lacks its primary key, which a restore creates after all rows.

**Test.** The two scenarios on restores in `testbed/compat/testdata/lost_rows.txt`.

**Cost.** One catalog cache lookup for each batch. `VACUUM FULL` of that table restarts the session.
