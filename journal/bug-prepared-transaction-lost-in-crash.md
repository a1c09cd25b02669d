# A crash during a checkpoint lost a prepared transaction

**Found by** an independent power loss test, by a model (`core/subscriber_crash_in_checkpoint_loses_prepared`, `core/rewound_subscriber_loses_prepared`, `core/restored_prepared_commits_without_rows`).

**Symptom.** Later commits were applied without the transaction, and its commit was reported as a manual verdict.

**Cause.** PostgreSQL 17.10 and 18.6 ignore a PREPARE record whose state file an incomplete checkpoint has written. The applier took every recorded transaction as prepared.

**Fix.** An unlogged marker shows whether the server has crashed since the last recovery. If so, a recorded transaction that is neither prepared nor committed is prepared again. Its state file restores the original at any later start, without the rows that a query has meanwhile marked as aborted. So a GID that exists twice is rolled back and prepared once more, and an adopted transaction that returns after its replacement is rolled back.

A transaction that is prepared after a crash commits only on proof that it was never lost. The loss needs an XID that is newer than the last complete checkpoint, so the applier records each checkpoint that it sees, and after a crash or a promotion the range of XIDs above it. A transaction in such a range is *unproven*. It stays prepared while it is in doubt, and once the relay has its verdict it is rolled back and prepared again. `drop` refuses to commit one.

**Rejected.**

- Inferring the number of starts from the time of the statistics' reset, with exemptions for a running applier and a promotion (`relays/paused_applier_commits_restored_prepared_without_rows`, `relays/adopted_prepared_loses_rows_in_crash`). Two crashes look like one, and a running applier can miss a start.
- Replacing the transactions at once. Later commits are then visible while one in doubt is not prepared (`relays/applier_start_rolls_back_intact_prepared`).
- Proving that there was only one recovery. The time of the state file needs privileges and has a resolution of a second, and the time of the last replayed commit does not tell which start made it.

**Test.** `TestTransactionThatASecondCrashRestoresCommitsWithItsRows`, `TestSimulationReplacesRestoredTransactions`, "a transaction that the subscriber loses in a crash is prepared again" in `testbed/compat/testdata/prepared_outcomes.txt`, and the scripts. They no longer race with the checkpointer: a directory in the place of a state file makes the checkpoint fail after it has written the others.

**Cost.** A manual rollback directly before a crash is undone instead of reported. After a crash or a failover of a PostgreSQL 17 or 18 subscriber, the commits of the transactions that were prepared since its last checkpoint each restart the applier's session, unless their verdicts arrive together. If the slot has given up such a PREPARE at its limit, it is lost. `--force` commits an unproven transaction as it is.
