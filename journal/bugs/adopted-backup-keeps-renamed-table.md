# An adopted backup kept a stale table under its former name

**Found by** an independent test of cutovers, by a model.

**Symptom.** A table was published and renamed between the backup and `adopt`. The applier created a second one, and the backup's views read the first.

**Cause.** The new check against the slice at `--lsn` took a table whose name the backup lacked for a new one.

**Fix.** `adopt` again refuses a table that was outside the slice at that LSN under another name.

**Test.** `adoption/adopted_backup_keeps_renamed_later_table.sh`.

**Cost.** None against 0.3.0, which refused too.
