# Drop without a dsn ignored prepared transactions

**Found by.** An independent test of the operator's tools, by a model (`tools/drop_without_dsn_ignores_transaction_in_doubt`).

**Symptom.** It dropped the slot, and the transactions kept their locks after their verdicts.

**Cause.** Without a `dsn` it examined nothing.

**Fix.** It refuses if the applier's last report has a prepared transaction.

**Test.** `TestDropWithoutADSNRefusesPreparedTransactions`.

**Cost.** None.

**Still open.** A restarted relay has no report of a stopped applier, so `drop` then only warns (`commands/drop_without_dsn_after_relay_restart`).
The slot does not show a prepared transaction: its `restart_lsn` can precede its `confirmed_lsn` without one.
