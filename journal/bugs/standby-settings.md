# A standby's default setting lost all slots at a failover

**Found by:** An independent test of failovers, by a model: `failover/check_ignores_standby_and_failover_loses_slots`.

**Symptom:** `check` passed, and after the promotion the relay waited for `max_slot_wal_keep_size` while its WAL was recycled.

**Cause:** `check` examined only the primary, and the finding stopped ingestion.

**Fix:** `check` examines every host. A relay that has data keeps streaming, and shows the finding.

**Test:** `TestStandbyWithoutSlotLimitIsReportedAndFollowed`.

**Cost:** None.

**Rejected or open:** Such a host still gets no physical slot, because a stopped relay would fill its disk.
