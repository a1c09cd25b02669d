# A table that lost its rows on the subscriber went unnoticed

**Found by** independent tests of the known issues, of durability and of the commands, by models (`known/truncate_after_deletes_goes_unnoticed`, `known/truncate_of_recently_filled_table_goes_unnoticed`, `known/truncate_then_analyze_goes_unnoticed`, `durability/crash_empties_quiet_unlogged_table`, `tools/restore_clears_missing_rows_stop`).

**Symptom.** The state stayed `streaming` with an empty table.

**Cause.** A new file counted as a loss only if a sampled probe had seen rows at either end of the table and `reltuples` was still -1. Persistence was checked only at a change, and a restore discarded the finding.

**Fix.** `reltuples` of -1 is now a loss unless the last probe saw no row and the applier has inserted none since its last DELETE. Ignoring the probe altogether stopped at the harmless TRUNCATE of an emptied table. Any other empty file is one too, unless the table was known to be empty, or has had deletes and was only rewritten. Tables without known rows or with recent deletes are probed in every check; a first version probed too few, and stopped after `VACUUM (FULL, ANALYZE)` (`admission/vacuum_of_emptied_table_blocks`, `admission/truncate_then_vacuum_full_goes_unnoticed`). An UNLOGGED table stops the subscription at once, and an unlogged marker shows whether a crash has emptied it. Taking every empty file as a loss was rejected, because `VACUUM FULL` of a queue would stop the subscription. A [later fix](refilled-table-unnoticed.md) covers a TRUNCATE that new rows and ANALYZE follow.

**Test.** `testbed/compat/testdata/lost_rows.txt`.

**Cost.** Each check reads the size of every empty table.

**Closed** by [a proof or a copy](../decisions/changed-files.md), which replaces the rules above.
