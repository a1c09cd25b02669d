# Promote ignored a prepared transaction that the subscriber had lost

**Found by.** An independent test of the operator's tools, by a model (`operator/promote_ignores_transaction_absent_after_restore`).

**Symptom.** After a restore from a dump, `promote` succeeded although a transaction was in doubt.

**Cause.** A tracked transaction that was not prepared counted as ended by an operator.

**Fix.** Only a commit marker or the prepared transaction itself shows that its rows are there.

**Test.** `TestPromoteRefusesATransactionThatTheSubscriberHasLost`.

**Cost.** After a manual rollback of a transaction in doubt, `promote` needs `--force`.
