# A position of 0.1.0 accepted a restored publisher

**Found by:** An independent test of known issues, by a model: `known/upgraded_position_accepts_restored_publisher`.

**Symptom:** After the upgrade and a restore, a quiet subscriber kept an erased row.

**Cause:** Its anchor had no record until the slice's next transaction.

**Fix:** The relay answers the first stream request with the log's last transaction at the position, and the applier stores it.

**Test:** The script, which needs a binary of 0.1.0.

**Cost:** Until the slice's next transaction, erasing one of another slice loses the slot.

**Rejected or open:** A restore before the first stream of the new release cannot be detected.
