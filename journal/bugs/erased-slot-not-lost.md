# An erased slot never showed as lost

**Found by:** An independent test of failovers, by a model: `failover/erased_slot_never_shows_lost`, `known/erased_slot_shows_disconnected`,
`operator/erased_slot_shows_disconnected`.

**Symptom:** The applier exited with 3, and `status` showed `disconnected`.

**Cause:** The refusal was compared with a placeholder that had other publications, and was only in memory.

**Fix:** A persistent refusal stores a lost row.

**Test:** `TestErasedSlotIsStoredAsLost`.

**Cost:** None.
