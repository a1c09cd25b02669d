# A relay that could not advance its physical slot showed no problem

**Found by** an independent test of the operator's tools, by a model (`recovery/unadvanced_physical_slot_shows_streaming`).

**Symptom.** The publisher refused new connections of the relay's role, but its walsender stayed. The relay was `streaming` until `max_slot_wal_keep_size` invalidated its physical slot, and all slots were lost.

**Cause.** A failed poll counted only while no WAL was decoded, and a failed advance never did.

**Fix.** After 7 s of either, the relay is `stalled` with that cause, and continues to serve its appliers. `promote` without a publisher took the log of any stalled relay as final, so a relay now also reports whether it still decodes.

**Test.** The script.

**Cost.** The protocol's status has the optional field `decoding`. Appliers move to a peer that is streaming.

An independent test of this fix, by a model, found that a slot which cannot be created was still not reported (`recovery/missing_physical_slot_shows_streaming`).
That error now counts too, except on a host without `max_slot_wal_keep_size`, where the relay creates none.
