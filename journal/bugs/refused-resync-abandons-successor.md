# A refused `resync` abandoned the successor of a former primary

**Found by** an independent test of relay recovery, by a model.

**Symptom.** All subscriptions stayed explicitly lost when the successor returned.

**Cause.** `resetSlot` called `abandonSuccessor` before it refused a primary whose synchronous standby is absent.

**Fix.** It checks the former primary's standby first. Moving the existing check would not suffice, because `UsePrimary` reaches a former primary only after the relay has accepted it.

**Test.** `commands/refused_resync_abandons_successor.sh`.

**Cost.** One more commit of an empty message on the former primary.
