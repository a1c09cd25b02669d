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

## The remainder: a log without a comparable fingerprint

**Found by** a review of that fix, by a model. It was shown on `FindFork` alone, not with servers.

**Cause:** A log was still followed without proof if it had no fingerprint, as after a bootstrap or a refill, or if the server lacked only the
segment in which the fingerprint starts.

**Fix:** Another incarnation is followed only as far as a fingerprint proves. So that ordinary failovers still have one, a refill receives the peer's
fingerprints, and a bootstrap stores an empty one at its start, which the claim on the publisher proves. Only data of 0.1.0, which stored no
incarnation either, is followed once by its timeline history.

**Wrong guess:** That the segment switch of a base backup always restarts a fingerprint. It does not if an idle publisher's last commit is in the last MiB
of its segment, so a failover to the new standby would have lost every slot. A checkpoint record in a later MiB now restarts it too
(`TestFingerprintStartsInTheSegmentOfTheLastCheckpoint`). A comparison keeps the stored start, so those of earlier releases still match.

**Test:** `TestLogIsFollowedOnlyAsFarAsAFingerprintProves`, `TestFetchReceivesFingerprints`.

**Cost:** A relay that stopped within 1 MiB after the start of a segment, and whose new primary lacks the previous segment, now rebuilds its data.
A sole relay then loses its slots explicitly. A listed standby retains that segment.
