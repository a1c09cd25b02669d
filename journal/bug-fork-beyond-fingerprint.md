# The log was trusted beyond its last matching fingerprint

**Found by:** An independent test of failovers, by a model: `failover/restore_then_failover_keeps_erased_commits`,
`failover/failover_below_log_floor_loses_unaffected_slot`.

**Symptom:** After a restore and a switchover, a subscriber kept an erased row. In another case, one deleted segment made a failover lose
every slot.

**Cause:** `FindFork` returned the timeline's fork if the matching fingerprint was below the floor, or its WAL was removed. Retention
ignored the checkpoints that are kept for standbys.

**Fix:** `FindFork` returns what the fingerprint proves, and data whose WAL is removed is rebuilt without being followed. The log is
retained from each standby's checkpoint, up to half of the limits.

**Test:** `TestLogIsRetainedFromCheckpointOfStandby`, and the first script.

**Cost:** Disk: a lagging standby retains up to half of max_log_size.

**Rejected or open:** A log is still followed without proof if it has no fingerprint, as in the second after a refill, or if a new standby
lacks only the segment in which the fingerprint starts. Refusing those would lose all slots at ordinary failovers.
