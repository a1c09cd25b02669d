# A crash during a checkpoint lost a prepared transaction

**Found by** an independent power loss test, by a model (`core/subscriber_crash_in_checkpoint_loses_prepared`, `core/rewound_subscriber_loses_prepared`, `core/restored_prepared_commits_without_rows`).

**Symptom.** Later commits were applied without the transaction, and its commit was reported as a manual verdict.

**Cause.** PostgreSQL 17.10 and 18.6 ignore a PREPARE record whose state file an incomplete checkpoint has written. The applier took every recorded transaction as prepared.

**Fix.** An unlogged marker shows whether the server has crashed since the last recovery. If so, a recorded transaction that is neither prepared nor committed is prepared again. Its state file restores the original at any later start, without the rows that a query has meanwhile marked as aborted. So a GID that exists twice is rolled back and prepared once more, and an adopted transaction that returns after its replacement is rolled back.

A transaction that is prepared after a crash commits only on evidence that it was never lost. The applier records the subscriber's last checkpoint and the end of its WAL, five times a second. There are three kinds of evidence:

- Its XID is older than a complete checkpoint, which the loss excludes. The server must be on the recorded timeline, or have been promoted from it by its last recovery. No checkpoint is recorded during a `pg_basebackup`, whose recovery starts from an earlier one (`resend/restored_backup_commits_prepared_without_rows`).
- The server has recovered only once, and not as a standby. `pg_stat_recovery_prefetch` counts the block references that the last recovery replayed. If those do not fit between the recorded LSN and the end of that recovery, it began before that LSN, and so no recovery had completed in between.
- The WAL from the recorded LSN to the end of the last recovery has no shutdown checkpoint and no end of recovery, one of which precedes every start as a primary. That of a switchover, which is the last record, is exempt. This also holds for a promoted standby. It needs `pg_read_binary_file`, and segments that no checkpoint has removed yet.

Any other transaction is *unproven*. It is rolled back and prepared again once a stream is open, and `drop` refuses to commit it.
On a promoted standby it stays prepared while it is in doubt, and is replaced when the stream reaches its commit. That restart also replaces the others whose verdicts the relay had, so every session advances.

**Rejected.**

- Inferring the number of starts from the time of the statistics' reset, with an exemption for a running applier (`relays/paused_applier_commits_restored_prepared_without_rows`, `relays/adopted_prepared_loses_rows_in_crash`). Two crashes look like one, and a running applier can miss a start.
- Replacing the transactions after every crash, or before a relay answers. Later commits are then visible while one in doubt is not prepared (`relays/applier_start_rolls_back_intact_prepared`).
- Replacing each only before its commit after a crash too. With frequent verdicts every session restarted before its first entry and nothing was applied, and by then the slot could have released the PREPARE or the publication have changed (`subscriber_crash_stalls_stream_while_verdicts_arrive`, `subscriber_crash_and_old_prepare_lose_slot`, `subscriber_crash_drops_rows_of_prepared_transaction`).
- Disregarding the recorded checkpoint on a new timeline, in case the server had recovered from a backup. A cluster manager starts every leader as a standby (`restart_through_standby_mode_loses_slot_with_old_prepare`, `TestCheckpointedTransactionSurvivesStartAsStandby`).
- Trusting a promoted standby (`failover_after_crash_commits_prepared_without_rows`). Its primary can lose the transaction, recover and prune its rows before an applier connects.
- Replacing all transactions at a failover, which broke the survival of those in doubt.
- Replacing every recent transaction of a promoted standby before its commit, which was the fix for a time. Each ordinary failover then depended on the relay's copy of the PREPARE (`ledger/subscriber_failover_loses_slot_at_old_verdict`, `ledger/resent_prepare_follows_copy_of_other_table`).
- Trusting the former primary's checkpoint on any timeline (`ledger/standby_from_backup_commits_prepared_without_rows`, from an independent test of failovers, by a model). A standby loses a transaction that was prepared during its base backup, and a start after its promotion restores it.
- The size of the WAL since the recorded LSN, which needs no privilege. Damage fits into 170 bytes, so it would prove only an idle switchover.
- The `next_xid` of a promoted standby's control file, as proof that it replayed no later checkpoint. By the source, a restartpoint that ends later sets it back.
- The time of the state file, which needs privileges and has a resolution of a second. The time of the last replayed commit, which crash recovery does not set.

**Test.** `TestTransactionThatASecondCrashRestoresCommitsWithItsRows`, `TestTransactionThatSurvivesOneCrashCommitsUnreplaced`, `TestFailoverAfterCrashCommitsPreparedRows`, `TestTransactionThatSurvivesAFailoverCommitsUnreplaced`, `TestSimulationReplacesRestoredTransactions`, "a transaction that the subscriber loses in a crash is prepared again" in `testbed/compat/testdata/prepared_outcomes.txt`, and the scripts. They no longer race with the checkpointer: a directory in the place of a state file makes the checkpoint fail after it has written the others.

**Cost.** A manual rollback directly before a crash is undone instead of reported. On PostgreSQL 17 and 18 the applier updates one row five times a second while it applies. At first it also did so after every checkpoint of an idle server, which then skipped none. Intact transactions are briefly unprepared after two starts without an applier. Without the third kind of evidence, they also are after one crash if `recovery_prefetch` is off or if a large part of the replayed WAL was written while no applier ran. After a failover without it, the commits of the transactions since the last checkpoint restart the session, and need a copy if the slot has meanwhile released their PREPARE at a limit. `--force` commits an unproven transaction as it is.

**Open.** Without `pg_read_binary_file`, [the first kind holds only for a streaming standby](low-level-backup-loses-prepared-rows.md), and [a failover has none](failover-replaces-intact-prepared.md) for a recent transaction.
