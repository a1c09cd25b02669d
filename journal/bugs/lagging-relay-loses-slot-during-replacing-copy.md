# A lagging relay lost the slot during the copy that replaces a released PREPARE

**Found by** an independent test of the fixes of recovery, by a model (`resend/lagging_relay_loses_slot_during_replacing_copy`). No release had that copy.

**Symptom.** The applier's relay was killed during the copy, and the other one marked the slot as lost.

**Cause.** It took a verdict that its own log still lacked as a transaction in doubt.

**Fix.** Before that loss, a relay's log must reach the WAL that the primary had flushed at the request. Otherwise the applier retries.

**Test.** That script, which its finder saw fail before the fix.

**Cost.** The loss waits for the relay's next poll of the primary.
