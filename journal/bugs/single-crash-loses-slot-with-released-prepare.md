# The remedy for the copy that replaces a released PREPARE lost the slot

**Found by** an independent test of the fixes of recovery, by a model (`resend/single_crash_loses_slot_with_released_prepare`). Release 0.3.0 loses this slot earlier, at its limit.

**Symptom.** The [copy that replaces a commit](failover-replaces-intact-prepared.md) stopped at a table with subscriber-only values, and the printed `resync --table` lost the slot.

**Cause.** The relay took any pending copy of a named table for a schema change, also a requested one.

**Fix.** A requested copy does not count.

**Open** (`VARIANT=two_prepares`). With a second released PREPARE in doubt, the slot is explicitly lost at the first commit, because a copy would have to prepare that one again.
The fix for low-level backups extended this from failovers to some single crashes. It stays, because it ends a silent loss of rows.

**Test.** That script, which failed before the fix.

**Cost.** None.
