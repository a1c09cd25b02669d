# The promotion of a standby that was built while all relays were down loses the slots (open)

**Found by** an independent test of failovers, by a model (`failover/new_standby_lacks_wal_of_stopped_relay`).

**Symptom.** Every slot is explicitly lost, and `resync` resumes each.

**Cause.** A base backup has no WAL from before its start, and the relay's last checkpoint precedes that.

**No fix is possible** once the former primary is gone: no server has the WAL of the commits in between. A stopped relay cannot delay the backup or reserve WAL in it. These were considered, and none was built:

- Continuing if no XID was assigned in between. That helps only an idle publisher.
- Reading that WAL from the former primary, if it returns. The relay would have to wait for it instead of reporting the loss.
- An automatic copy of all tables. P5 leaves that to the operator, because it can delete rows that only a subscriber has.

**Test.** `failover/new_standby_without_wal_needs_resync` commits a row in that interval. It shows that the standby lacks the segment, that no later commit is applied, and that `resync` delivers both.

**Cost.** None. The reason of the loss now names the base backup as a possible cause.
