# A full or damaged last segment was never deleted

**Found by:** An independent test of durability, by a model: `durability/confirmed_row_file_fills_relay_disk`,
`durability/damaged_confirmed_block_prevents_refill`.

**Symptom:** A confirmed bulk load kept the space that the next one needed. A damaged block that no slot needed failed every refill.

**Cause:** Only the next transaction started a segment, and only if the last one was full.

**Fix:** Retention starts one with the latest heartbeat once the last is full or known to be damaged, and nothing needs it.

**Test:** The scripts.

**Cost:** None.

**Rejected or open:** Starting it at the next sync lost a slot that was still applying one transaction larger than `max_log_size`.
