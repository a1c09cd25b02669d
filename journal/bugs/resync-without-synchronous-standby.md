# `resync` failed halfway without a synchronous standby

**Found by** an independent test of failovers, by a model.

**Symptom.** Without the publisher's standby, `resync` exited with a timeout but had reset the slot, so the subscription was lost. Without the subscriber's, it waited silently without end.

**Cause.** A commit takes effect on the primary before it waits for the standby, so a timeout does not undo it.

**Fix.** If `synchronous_standby_names` is set, the reset of a slot, and each command that fences the applier or skips a transaction, first commits an empty message. It refuses if that is not confirmed.
A standby that fails between the two commits still leaves the subscription `lost` until the next `resync`, which the error says.

**Test.** `commands/resync_without_synchronous_standby.sh`.

**Cost.** One more commit. Those commands refuse a subscriber whose synchronous standby is more than 10 s behind.
