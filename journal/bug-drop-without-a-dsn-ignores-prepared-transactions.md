# Drop without a dsn ignored prepared transactions

**Found by.** An independent test of the operator's tools, by a model (`tester-tools/drop_without_dsn_ignores_transaction_in_doubt`).

**Symptom.** It dropped the slot, and the transactions kept their locks after their verdicts.

**Cause.** Without a `dsn` it examined nothing.

**Fix.** It refuses if the applier's last report has a prepared transaction.

**Test.** `TestDropWithoutADSNRefusesPreparedTransactions`.

**Cost.** None.
