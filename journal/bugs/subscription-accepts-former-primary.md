# One subscription's credential chose a former primary for all

**Found by:** A review of the relay, by a model.

**Symptom:** While the successor was down, `resync` with a subscription's credential made every relay abandon its commits.

**Cause:** `resetSlot` is permitted for a subscription's own slot, and also accepted the former primary.

**Fix:** That step needs the operator's credential. Afterwards each subscription can reset its own slot.

**Test:** `TestOnlyTheOperatorAcceptsAFormerPrimary`.

**Cost:** None.
