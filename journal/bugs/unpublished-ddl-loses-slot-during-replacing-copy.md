# DDL outside the slice loses the slot during the copy that replaces a released PREPARE

**Found by** an independent test of the fixes of recovery, by a model (`resend/unpublished_ddl_loses_slot_during_replacing_copy`).

**Symptom.** The publisher creates an unpublished table before that copy ends, and the slot is explicitly lost. Release 0.3.0 loses it earlier, at its limit.

**Cause.** `ListCopyablePrepares` refuses any schema change up to the end of the log.

**Open.** No fix was built. It would have to compare the slices before and after each change.

**Test.** That script, as an expected failure.
