# A relay whose unsynced log fills its volume stays stalled (open)

**Found by** an independent test of relay recovery, by a model (`recovery/full_relay_volume_keeps_confirmed_log`). Release 0.3.0 has it too.

**Symptom.** The relay reports a full disk, although its subscribers have confirmed the whole log.

**Cause.** Retention deletes only synced segments. Opening the store again would discard the others, but `reopenStore` first waits for 1 MiB of free space.

**Open.** No fix was built. Opening it regardless would also discard the entries that appliers still read while another process keeps the disk full.

**Cost.** Nothing has changed.
