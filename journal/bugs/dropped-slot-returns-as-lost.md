# An applier brought a dropped slot back as lost

**Found by:** A review of the relay, by a model.

**Symptom:** After `drop --force`, a restart of the old applier stored a lost row, which refused a new subscriber of that name.

**Cause:** A persistent refusal stores an absent slot as lost, because a failover may have erased it.

**Fix:** Each relay remembers the slots that disappeared within one incarnation of the primary, which no failover explains, and does not store those.

**Rejected:** A tombstone in `pgfanout.slots`, which earlier releases and `uninstall` would take for a slot.

**Test:** `TestRefusedApplierDoesNotStoreDroppedSlot`. `TestErasedSlotIsStoredAsLost` now restarts the publisher, as an erasure does.

**Cost:** A relay that was down from before the drop until after a restart of the publisher still stores the row; a second `drop` removes it.
