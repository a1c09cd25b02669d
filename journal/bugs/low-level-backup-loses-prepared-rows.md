# A prepared transaction lost its rows after two recoveries of a low-level backup

**Found by** the author of the [proofs](prepared-transaction-lost-in-crash.md), a model, by reading (`resend/low_level_backup_commits_prepared_without_rows`).

**Symptom.** The transaction committed without its row, and `wait` succeeded.

**Cause.** The applier took a checkpoint after `pg_backup_start` as proof that no recovery loses an earlier transaction. No view shows such a backup.

**Fix.** The recovery of a backup leaves `backup_label.old`, whose digest each applier records. With a new one, the recorded checkpoint is no proof, unless the server has streamed the WAL up to it as a standby.
An atomic file system snapshot needs nothing, because its control file has the recorded checkpoint. PostgreSQL 16 lost no transaction in `core/restored_prepared_commits_without_rows`.

A role without `pg_read_binary_file` cannot see the label (variant `ordinary_role`), so it treats every recovery as that of a backup. This was first rejected, because a single crash could then lose a slot
that has given up an old PREPARE. Such a transaction now [stays prepared, and a copy delivers its outcome](failover-replaces-intact-prepared.md).

**Rejected**, by reading: distrusting only a checkpoint beside a session that may call `pg_backup_start`, or before a switch of WAL segments. A backup of a standby shows neither.

**Test.** The script.

**Cost.** One table in the store, and two queries for each check at the start of a session. A standby that is fed only from an archive needs the proof from its WAL.
Without the privilege, a crash that `pg_stat_recovery_prefetch` does not prove to be the only one, and a restart through standby mode, now also replace the transactions that are older than the last checkpoint.
If the slot has given up such a PREPARE and no copy can replace it, the slot is explicitly lost at the commit.
