# A paused copy mishandled a verdict whose PREPARE had left the log

Found by an independent test of copies, by a model: `copies/paused_copy_loses_prepared_rows`, `copies/automatic_full_copy_ignores_skipped_entries`.

**Symptom.** With `two_phase`, a table that the transaction had created arrived empty. Without it, renames and key changes of the paused period were
not followed, and subscriber-only values were lost.

**Cause.** The first case assumed that a PREPARE which the stream had omitted has no row of the slice at its commit either. The second fell back to a
copy of all tables, which replays no skipped entries.

**Fix.** Both now add the verdict's changed tables to the copy, and replay the skipped entries. An omitted PREPARE is exempt only for the tables whose
definition and target its verdict leaves unchanged. A verdict of a release before 0.3.0 stands for all tables. The Copy entry restarts if the log has
lost a PREPARE since the tables were selected.

**Test.** `TestHeldCopyAddsOnlyTheTablesOfDeletedPrepare`.

**Cost.** None.
