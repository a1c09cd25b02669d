# A restored subscriber of an erased history skipped commits

**Found by:** An independent test of failovers, by a model: `known/restored_subscriber_skips_commits_after_rewind`,
`failover/erased_position_above_floor_skips_commits`.

**Symptom:** The publisher lost WAL outside the slice, and the subscriber was rewound and continued. Its backup or standby from before the
rewind was later admitted at the erased position, without the commits below it.

**Cause:** `findSharedLSN` took `confirmed_lsn` and the floor as shared with any subscriber. Both describe only the copy of the subscriber
that confirmed them.

**Fix:** A slot stores the anchor of its confirmed position, and the highest position that was rewound. `confirmed_lsn` shortens the scan
only for that anchor. A subscriber with an earlier anchor below the floor is lost if its position may be of an erased history.

**Test:** `TestPositionOfErasedHistoryIsNeverAdmitted`.

**Cost:** Format: lost_lsn and lost_reason of a slot that is not lost hold the two values; speed: the first admission after the upgrade
scans from the anchor.

**Rejected or open:** Always scanning from the anchor would read the whole log at each connection of a quiet slice, and proves nothing below
the floor. New columns would stop built-in subscriptions to `FOR ALL TABLES`.
