# `adopt --lsn` refused a backup after later DDL

**Found by** a review of the commands, by a model, and then reproduced.

**Symptom.** A column or table that was added after the backup's promotion counted as missing.

**Cause.** The backup was checked against the present slice.

**Fix.** If that check fails, `adopt` uses the slice at `--lsn` from the change log. The applier then replays the DDL.

**Rejected.** Always using that slice, which a machine with only the subscription's credential cannot read. A suspected race of two commands on one database did not occur, because the fence orders them.

**Test.** `adoption/adopt_refuses_backup_after_ddl.sh`.

**Cost.** After such DDL, `adopt` needs the operator's credential.
