# `promote` failed at sequences outside the slice, and moved a cyclic one back

**Found by** an independent test of upgrades and follow-up fixes, by a model (`upgrade/promote_rewinds_cyclic_sequence`,
`upgrade/promote_needs_sequence_outside_slice`, `upgrade/locked_sequence_outside_slice_fails_promote`).

**Symptom.** It refused the documented role, failed at a lock, or left a sequence below its stored keys. With 6,000 sequences it
also took over 40 s.

**Cause.** The fix for misplaced sequences required every sequence, and took any lower value for a wrap. The table's owner was
loaded for each column.

**Fix.** A sequence outside the slice is advanced only if that is possible at once. A cyclic one passes its end only if that is
the shorter way. The owner is loaded once.

**Test.** The scripts.

**Cost.** None.
