# confirmed_lsn stayed beyond a restored subscriber

**Found by:** An independent test of failovers, by a model: `failover/confirmed_lsn_overstated_after_subscriber_failover`.

**Symptom:** With a transaction in doubt, `status` showed positions beyond 1,001 rows that the promoted subscriber lacked.

**Cause:** `Resume` lowered `confirmed_lsn` only with `restart_lsn`, which the PREPARE already held back.

**Fix:** `Resume` lowers each by itself, and `status` prefers a recent admitted report.

**Test:** `TestSubscriberFailoverLowersConfirmedLSN`.

**Cost:** None.
