# A position beyond the log was admitted

**Found by:** An independent test of failovers, by a model: `failover/lagging_relay_skips_commits_after_failover`,
`failover/full_relay_disk_and_failover_skip_commits`, `failover/stale_admission_skips_commits_after_restore`.

**Symptom:** After an asynchronous failover or a restore, a subscriber skipped 100 of 101 commits, and `wait` succeeded.

**Cause:** A position that equaled `confirmed_lsn` was admitted although the relay's log ended below it. The stream waited for that LSN, and
started there in the new history. An applier also kept its session ID across relays, so a relay that had admitted it earlier stored
positions from another relay's history.

**Fix:** `checkPosition` admits nothing beyond the end of the log. Each stream has its own session ID.

**Test:** The scripts, which need several processes to fail.

**Cost:** Availability: a relay that is behind a subscriber refuses it until it has caught up.

**Rejected or open:** Ending an admission with its stream would discard the last report of an applier that stops. Reopening the log at each
restart of the publisher is needless once no stream waits beyond its end.
