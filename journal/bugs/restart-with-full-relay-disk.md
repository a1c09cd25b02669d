# A restart after a full relay disk lost every slot

**Found by** an independent test of histories, by a model (`histories/restart_with_full_relay_disk_loses_all_slots`). Release 0.3.0 passes it.

**Symptom.** The relay reported a failover of a publisher that had had none.

**Cause.** A checkpoint synced the log, and then could not store its fingerprint. Retention deleted the synced segments past the last stored one.
After a restart the relay discards the entries that no fingerprint proves, which it cannot do below the log's floor.

**Fix.** Retention keeps the segment of the last stored fingerprint. To pass it, it deletes a reserve file and stores the present one.
Without that file, the first version kept a volume full that the confirmed segments would have freed (`recovery/failed_checkpoint_keeps_relay_volume_full`, from an independent test of the fix, by a model).

**Rejected.** Trusting the log while the publisher's process is the same. That fails if the publisher restarts too, as when both share the disk.

**Test.** The script.

**Cost.** 64 KiB. If another process takes that space too, the segments since the last checkpoint stay until the next one succeeds.
