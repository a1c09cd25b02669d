# The repair SQL of a restored subscriber's resync exchanges unrelated columns

**Found by** an independent test of the fixes of restores and resyncs, by a model.

**Symptom.** A subscriber was restored from a dump and resynced. In the skipped range, the publisher had dropped `amount` and renamed `amount_new` to `amount`.
The resync stopped at a "missed exchange of names", and its repair SQL exchanged `amount` and `quantity`, which lay between the two. A view of `quantity` then returned the amounts, and `wait` and `verify` succeeded.

**Cause.** `checkRestoredOrder` removes the names that the publisher lacks from the subscriber's list, and the numbers that it lacks from the other.
That removes `amount_new` from one list and the former `amount` from the other, so the remaining names seem to be a permutation. It came with [that check](resync-misses-exchange-of-column-names.md); 0.3.0 does not have it.

**Fix.** The check pairs each recorded number with the column at its position, and stops only if the names of those pairs are a permutation. It omits a table that had a subscriber-only or dropped column before a replicated one, because the positions are then unknown.

**Test.** `testbed/bugs/adoption/restored_resync_repair_exchanges_unrelated_columns.sh`.
