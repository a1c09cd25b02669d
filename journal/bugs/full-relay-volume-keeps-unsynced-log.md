# A relay whose unsynced log filled its volume stayed stalled

**Found by** an independent test of relay recovery, by a model (`recovery/full_relay_volume_keeps_confirmed_log`). Release 0.3.0 has it too.

**Symptom.** The relay reported a full disk, although its subscribers had confirmed the whole log.

**Cause.** Retention deletes only synced segments, and a failed log cannot sync. Opening the store again discards the others, but `reopenStore` first waited for 1 MiB of free space.

**Fix.** It also opens the store if retention would delete an unsynced segment. The relay decodes that part again and syncs after each batch, so retention can delete it before or after the disk is full again.

**Rejected**, by reading:

- Opening it regardless would disconnect, every 3 s, the appliers that still read while another process keeps the disk full.
- Opening it without those syncs repeats the race between the decoder and the first checkpoint.
- Always syncing early on a small volume lets `max_log_size` lose a slot before its applier has reconnected.

**Test.** The script. It now sets `max_log_size`: with six runs on two loaded cores, one applier was more than the default of 12.8 MiB behind, and its slot was lost as documented.

**Cost.** Appliers reconnect once, and the repeated part of the log is synced for each 256 KiB of WAL.
