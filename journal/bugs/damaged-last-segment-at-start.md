# A damaged header in the last segment lost all slots at a restart

**Found by:** An independent test of durability, by a model: `durability/damaged_confirmed_block_loses_all_slots`.

**Symptom:** A sole relay bootstrapped again, although every slot had passed the damaged block. The loss was explicit.

**Cause:** `Open`, like every seek, derives the schema and the table descriptors from the headers of a segment. A block with a damaged header may have
changed them, so nothing after it could be interpreted.

**Fix:** Five unused bits of each header count the segment's earlier blocks with definitions. A seek searches for the next intact block, and continues
there if its count shows that the damaged ones had none. The segment is then ended, and deleted once the slots have passed it.

**Rejected:** Reconstructing a header helps only if the payload is intact, which a damaged sector does not leave. A new log at the decoder's checkpoint
would start above the stored `restart_lsn` of current slots. A count that wraps would be no proof.

**Test:** `TestDamageIsSkippedUnlessItHasDefinitions`, and the script.

**Cost:** None; earlier releases ignore those bits. The loss remains, explicitly, if nothing proves the damaged part unneeded: it has definitions or ends
the segment, exceeds 4 MiB, follows more than 30 blocks with definitions in its segment, or precedes a block that an earlier release wrote.
