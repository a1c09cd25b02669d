# A relay did not keep what a failover needs

**Found by:** An independent test of failovers, by a model: `failover/resync_after_failover_waits_for_prepared`,
`core/relay_restart_deletes_checkpoint_of_standby`, `core/relay_crash_and_failover_lose_current_slot`,
`failover/stopped_standby_and_large_transaction_stall_relay`.

**Symptom:** After a failover, copies waited for a verdict, or current slots were lost. A fallback that did not fit stalled the relay
permanently.

**Cause:** There was one oldest active LSN. The standbys' positions were only in memory. Segments were deleted before the local copy of the
slots had the progress. Every checkpoint depended on the fallback.

**Fix:** The metadata has an oldest active LSN for each checkpoint, and each standby's position. The local copy is saved before a deletion.
A fallback that exceeds half of the free space is omitted with a warning.

**Test:** The scripts, which need several processes to fail.

**Cost:** Format: two optional fields in the metadata.
