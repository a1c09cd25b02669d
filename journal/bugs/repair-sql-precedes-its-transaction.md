# Repair SQL ran the DDL of a transaction that was not next

**Found by.** An independent test of schema changes, by a model (`known/repair_sql_in_paused_stream_exchanges_rows`,
`known/repair_sql_in_paused_stream_misplaces_values`, `schema/repair_sql_commits_rolled_back_migration`,
`schema/swap_repair_sql_sends_rows_to_other_table`, `schema/prepared_label_rename_repeats_copy`).

**Symptom.** The printed SQL made a rolled-back migration permanent, or sent the earlier rows of a held copy to another table or column. A PREPARE
that needed a copy repeated it without end.

**Cause.** An operator's DDL commits before the whole entry, which may be in doubt or hold many transactions.

**Fix.** A PREPARE whose DDL is refused or needs a copy is deferred to its verdict, and is discarded after a rollback; until then its repair SQL at
most drops objects that the applier restores. In a Copy entry, the tables whose earlier rows would be misread join the copy first.

**Test.** The scenarios of `repair_sql.txt`.

**Cost.** Such a PREPARE blocks until its verdict, and such tables are copied.
