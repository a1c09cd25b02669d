# Two stops printed a remedy that failed

**Found by.** An independent test of the operator's commands, by a model (`restored_dump_blocks_at_reused_table_name`), and a lead of one of schema changes.

**Symptom.** After a dump and restore, the reuse of a retired table's name stopped, and `resync --table` stopped again if a type differed.
After `ADD ATTRIBUTE ... CASCADE`, the repair SQL failed with "cannot add column to typed table".

**Cause.** The first remedy suited only a table that returns. The second repeated the refused statement.

**Fix.** The first stop has SQL that renames the retired table. The second has `ALTER TABLE ... NOT OF`, after which the applier makes the change.

**Rejected.** Renaming without a stop. A restore erases the evidence of who wrote the rows, and the subscriber's applications may be using the table.

**Test.** Two scenarios of `missed_ddl.txt`.

**Cost.** None.

If a published column also had the type, the repair SQL repeated `ADD ATTRIBUTE` or `RENAME ATTRIBUTE`, which failed. It now has `CASCADE`; a third scenario runs it.
