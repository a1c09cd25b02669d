# The coordinator took a missing GID for a commit

**Found by** an independent test of the freight setup, by a model (`freight/coordinator_splits_payment_in_synchronous_failover`,
`freight/coordinator_forgets_commit_on_other_ledger`).

**Symptom.** A payment was committed on one database and rolled back on the other, with exit code 0: after a failover that
followed a timeout in the wait for the synchronous standby, and after one start with a wrong `--ledger`.

**Cause.** SQLSTATE 42704 from COMMIT PREPARED counted as an acknowledgment, so the commit was forgotten. It only shows that this
server has no such prepared transaction.

**Fix.** A commit without an acknowledgment counts only if the payment's row is present, and a later transaction on that
connection has waited for the standby. A warning at a PREPARE or verdict, which is how the server reports a canceled wait, is a
failure.

**Rejected.** Recording each participant's system identifier needs a new log format, refuses a database after `pg_upgrade`, and
accepts a clone.

**Test.** `TestRecoveryWithOtherLedgerKeepsCommits`, `TestManualRollbackIsNoAcknowledgment`, and the failover script.

**Cost.** One scan of `payments` for each recovery with pending payments, and for each repeated commit.
