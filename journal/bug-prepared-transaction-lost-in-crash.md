# A crash during a checkpoint lost a prepared transaction

**Found by** an independent power loss test, by a model (`core/subscriber_crash_in_checkpoint_loses_prepared`, `core/rewound_subscriber_loses_prepared`, `core/restored_prepared_commits_without_rows`).

**Symptom.** Later commits were applied without the transaction, and its commit was reported as a manual verdict.

**Cause.** PostgreSQL 17.10 and 18.6 ignore a PREPARE record whose state file an incomplete checkpoint has written. The applier took every recorded transaction as prepared.

**Fix.** An unlogged marker shows whether the server has crashed since the last recovery. If so, a recorded transaction that is neither prepared nor committed is prepared again. The state file can restore the original at a later restart, so a GID that exists twice is rolled back and prepared once more. So are all transactions if an applier first connects after both a crash and a later restart, because a restored one lacks the rows that a query has marked as aborted. The first version exempted a running applier, which can miss a start too, and reused a prepared transaction that was recorded as released (`relays/paused_applier_commits_restored_prepared_without_rows`). It also omitted adopted transactions (`relays/adopted_prepared_loses_rows_in_crash`), took a promotion for that sequence, and rolled back while no relay was reachable (`relays/applier_start_rolls_back_intact_prepared`). Two crashes without a running applier look like one, so that case remains.

**Test.** "a transaction that the subscriber loses in a crash is prepared again" in `testbed/compat/testdata/prepared_outcomes.txt`, and the script for the crash itself.

**Cost.** A manual rollback directly before a crash is undone instead of reported. After a crash and a restart without an applier, intact transactions are briefly unprepared, or need a copy if the log has released their PREPAREs. An adopted transaction that a restart restores after its replacement stays prepared until an operator rolls it back.
