# A refused `resync` abandons the successor of a former primary (open)

**Found by** an independent test of relay recovery, by a model (`recovery/refused_resync_abandons_successor`).

**Symptom.** All subscriptions stay explicitly lost when the successor returns.

**Cause.** `resetSlot` calls `abandonSuccessor` before it refuses a primary whose synchronous standby is absent.

**Open.** No fix was attempted. The refusal should come first.

**Cost.** Nothing has changed.
