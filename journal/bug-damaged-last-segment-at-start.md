# A damaged header in the last segment loses all slots at a restart

**Found by:** An independent test of durability, by a model: `durability/damaged_confirmed_block_loses_all_slots`.

**Symptom:** A sole relay bootstraps again, although every slot has passed the damaged block. The loss is explicit.

**Cause:** `Open` derives the schema and the table descriptors at the log's end from the last segment. A block with a damaged header may have
changed them, so nothing after it can be interpreted.

**Open.** Two fixes were considered, and neither was built. Reconstructing a header from the next valid one helps only if the payload is intact,
which a damaged sector does not leave. A new log at the decoder's checkpoint would start above the stored `restart_lsn` of current slots, and
the decoder does not repeat its descriptors. A second relay repairs the damage. If a reader finds it first, the segment is now ended and deleted.
