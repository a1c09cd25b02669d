# A crash of the publisher invalidated current relays' physical slots

**Found by:** An independent test of durability, by a model: `durability/publisher_crash_invalidates_slots_of_current_relays`,
`core/standby_power_loss_invalidates_slot`.

**Symptom:** The checkpoint after recovery removed the WAL of relays that had kept up, and all slots were lost.

**Cause:** PostgreSQL writes an advanced slot only at a checkpoint.

**Fix:** After each quarter of `max_slot_wal_keep_size`, the relay replaces the slot with a copy, which is written at once.

**Test:** The scripts, which cut the power.

**Cost:** One more replication slot for the duration of that statement.

**Rejected or open:** Without a free slot, only a superuser's `CHECKPOINT` would make the position durable
(`relays/minimal_slot_count_and_crash_lose_all_slots`). PostgreSQL writes a physical slot only when it creates it and at a checkpoint, and a
new slot starts at the last checkpoint, so no replacement works without a second entry. `check` only warned of that. It now fails and prints the setting
(`TestCheckRequiresAFreeReplicationSlot`). A running relay logs the failed write and continues, since a stop would lose more.
