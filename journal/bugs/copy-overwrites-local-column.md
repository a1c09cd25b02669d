# A copy overwrote a subscriber-only column

**Found by** independent tests of copies and of clients, by models (`copies/returning_table_overwrites_local_column`).

**Symptom.** A table returned to the slice, or was copied by `resync`, with a column under whose name the subscriber had values of its own. The copy
replaced them.

**Cause.** The check compared the new columns with those before the change, and neither case has any.

**Fix.** Both now check each published column that `pgfanout.replicated_columns` lacks.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** One more stop.

**Scripts** of the later independent tests, by models: `clients/resync_overwrites_local_column`.
