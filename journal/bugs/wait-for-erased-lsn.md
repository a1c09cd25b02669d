# wait hung after a crash of the publisher

**Found by:** An independent test of durability, by a model: `durability/wait_hangs_after_publisher_crash`.

**Symptom:** It waited without end on an idle publisher.

**Cause:** The crash had discarded the unflushed WAL at its LSN.

**Fix:** The LSN is read again from each new incarnation.

**Test:** The script, which needs a crash at an exact moment.

**Cost:** None.
