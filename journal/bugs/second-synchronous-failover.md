# A second synchronous failover lost a slot

**Found by:** An independent test of failovers, by a model: `failover/second_synchronous_failover_loses_slot`.

**Symptom:** The subscriber showed a commit that was never acknowledged.

**Cause:** WAL of earlier timelines was released without the quorum of the new primary.

**Fix:** The gate applies to all timelines.

**Test:** The scripts, which need several processes to fail.

**Cost:** Availability: the rest of the old timeline waits for the new primary's synchronous standby.
