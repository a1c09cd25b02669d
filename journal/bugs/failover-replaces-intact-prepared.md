# A subscriber's failover replaces an intact prepared transaction if the applier cannot read files (open)

**Found by** a review of the promises against release 0.3.0, by a model (`resend/failover_without_file_access_replaces_prepared`).

**Symptom.** On PostgreSQL 17 and 18, a transaction that is newer than the last checkpoint stays prepared while it is in doubt, but is prepared again before its commit.
`drop` refuses it until the applier has caught up. A slot that had given up its PREPARE at a limit was explicitly lost.

**Cause.** The former primary may have [lost the transaction in a crash](prepared-transaction-lost-in-crash.md), restarted and pruned its rows after the applier's last record. The standby replays that, and keeps the transaction.

**No proof was found** that an ordinary role can read. These were examined by reading, and none was built:

| Candidate | Why it fails |
|---|---|
| A counter that a restart advances, such as the next OID or a sequence | Crash recovery and a standby's replay reach the same values. |
| The next OID after a switchover, which a clean shutdown leaves below the value that a crash recovery reaches | A crash between the shutdown checkpoint's record and the update of the control file loses the transaction, and its recovery also restores the lower value. |
| The control file | The promotion and any restartpoint overwrite it. |
| The size of the WAL since the last record, or since the running applier's last query | It proves only an idle failover. |
| The transaction's rows or their pages | They are invisible before the commit, and a check after it has shown a partial transaction. |
| A catalog row in the transaction, which every new connection would mark as aborted | Hint bits reach the disk and the standby in no fixed order. |
| A checkpoint after each PREPARE | It needs a privilege too. |

Release 0.3.0 committed the transaction unchecked, and so silently without its rows after such a crash.

**The loss of the slot is fixed** where a copy is exact (variant `released`, and `resend/crash_without_file_access_loses_released_prepare`). The relay reports the position below which the slot has given up its PREPAREs,
and the applier keeps an unproven transaction there until its commit. The relay then accepts a copy of its tables if the log has the verdict and no schema change after the subscriber's position, and no table has left
the slice since the PREPARE. Without the last two conditions, the variant `departed` silently lost the row, and `dropped` was blocked. Otherwise, or while another such transaction is prepared, the slot is still explicitly lost.

**Cost.** Each request of that copy reads the log from the position once more. None for a role with `EXECUTE` on `pg_read_binary_file`, which the script's control grants.
