# Two addresses of one server replaced its physical slot at once

**Found by:** A review of the relay, by a model.

**Symptom:** Two connections maintained one slot. One that read it during the other's `Save` would find none, and create it at the latest
checkpoint's redo LSN, beyond the WAL that the relay may need. Only the overlap was reproduced, since the slot is absent for microseconds.

**Cause:** Each host of `publisher.dsn` has its own watcher.

**Fix:** The watchers of one running server share a lock. A watcher that finds it taken skips the slots for that poll.

**Rejected:** An advisory lock around each poll, with which a paused relay would block its peers.

**Test:** `TestOneAddressAtATimeSavesThePhysicalSlot`.

**Cost:** None.
