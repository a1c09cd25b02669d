# A table that entered the slice after the backup blocked an adoption

**Found by** an independent test of the fixes to adoption and schema commands, by a model
(`adoption/adopted_backup_blocks_on_table_published_meanwhile`).

**Symptom.** The subscription stopped at once, because that table was not empty.

**Cause.** The fix for dropped partitions recorded only the slice at the LSN.

**Fix.** `adopt` records such a table as retired, so a copy may replace the rows that it has then. Recording it as replicated failed:
the applier retired it without a time, and took every row for a later local write.

**Test.** The script.

**Cost.** None.
