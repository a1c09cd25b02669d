# A prepared transaction lost its rows after two recoveries of a low-level backup

**Found by** the author of the [proofs](bug-prepared-transaction-lost-in-crash.md), a model, by reading (`resend/low_level_backup_commits_prepared_without_rows`).

**Symptom.** The transaction committed without its row, and `wait` succeeded.

**Cause.** The applier took a checkpoint after `pg_backup_start` as proof that no recovery loses an earlier transaction. No view shows such a backup.

**Fix.** The recovery of a backup leaves `backup_label.old`, whose digest each applier records. With a new one, the recorded checkpoint is no proof, unless the server has streamed the WAL up to it as a standby.
An atomic file system snapshot needs nothing, because its control file has the recorded checkpoint. PostgreSQL 16 lost no transaction in `core/restored_prepared_commits_without_rows`.

**Open** for a role without `pg_read_binary_file` (variant `ordinary_role`). These were rejected by reading:

- Recording no checkpoint beside a session that may call `pg_backup_start`. A cluster manager always has one.
- Distrusting the checkpoint after every crash without another proof. A single crash could then lose a slot that has given up an old PREPARE.

**Test.** The script.

**Cost.** One table in the store, and two queries for each check at the start of a session. A standby that is fed only from an archive needs the proof from its WAL.
