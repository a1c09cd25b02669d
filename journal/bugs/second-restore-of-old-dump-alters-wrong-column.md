# A second restore was undetected if its dump was from 0.3.0

**Found by** an independent test of restores, by a model (`adoption/second_restore_of_old_dump_alters_wrong_column`).

**Symptom.** A later rename or drop reaches the next column, which can be the subscriber's own.

**Cause.** Both restores give the table the same OID, and only this release writes the marker that shows a restore.

**Fix.** Without a valid marker, a column record that has the table's present OID also shows a restore if its `xmin` lies between the creation of
`pgfanout.replicated_columns` and that of its primary key. Only a restore writes rows there.

**Wrong guess.** The first version took the key's time from `pg_constraint`. `REINDEX CONCURRENTLY` updates that row, so it now uses `pg_depend`.

**Open.** A `pg_upgrade` between that restore and this release erases the evidence, and a restore of only the data leaves none.

**Test.** That script with both variants, which failed before the fix, and the scenario "reindexed store" of `unrecorded_columns.txt`.

**Cost.** One scan of the column records in the first session of this release.

`VARIANT=data_only` of `second_restore_of_old_dump_alters_wrong_column` shows a case that remains open.
