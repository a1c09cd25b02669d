# A canceled wait for the synchronous standby confirmed a position

**Found by** independent tests of the applier and of failovers, by models (`applier/canceled_standby_wait_confirms_commit`, `failover/canceled_flush_confirms_without_standby`).

**Symptom.** With the standby down, `pg_cancel_backend` on the flush made `wait` succeed, and the promoted standby lacked the commit.

**Cause.** The server answers that cancellation with a warning and success, and `client_min_messages` hid the warning.

**Fix.** `sqlconn.RunDurably` fails on a notice of the routine `SyncRepWaitForLSN`. The flush, the records, `skip` and `resync` use it. A review then found that a repeated `skip` wrote nothing, and so did not wait; it now updates its request.

**Test.** The two scripts, which need a standby and a cancellation at the right moment, and `TestRepeatedSkipWritesItsRequestAgain`.

**Cost.** None.
