# A restart after a full relay disk lost every slot

**Found by** an independent test of histories, by a model (`histories/restart_with_full_relay_disk_loses_all_slots`). Release 0.3.0 passes it.

**Symptom.** The relay reported a failover of a publisher that had had none.

**Cause.** A checkpoint synced the log, and then could not store its fingerprint. Retention deleted the synced segments past the last stored one.
After a restart the relay discards the entries that no fingerprint proves, which it cannot do below the log's floor.

**Fix.** Retention keeps the segment of the last stored fingerprint.

**Rejected.** Trusting the log while the publisher's process is the same. That fails if the publisher restarts too, as when both share the disk.

**Test.** The script.

**Cost.** On a full disk, the segments since the last checkpoint stay until the next one succeeds.
