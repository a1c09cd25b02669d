# A generation repeated after drop

**Found by:** An independent test of failovers, by a model: `failover/subscriber_failover_erases_drop_and_resync`,
`operator/drop_lets_generation_repeat`.

**Symptom:** After `drop` and `resync` with other publications, an earlier copy of the subscriber was streaming with the former slice.

**Cause:** Generations were counted from 1, and are the only identity of a slot that a subscriber stores.

**Fix:** A generation is the relay's time in microseconds, and at least one more than its predecessor.

**Test:** `TestDroppedSlotDoesNotShareGeneration`. `requireFirstGeneration` now requires that all streams had one generation and that no relay logged a replacement, instead of
generation 1.

**Cost:** Format: generation in status is a large number.
