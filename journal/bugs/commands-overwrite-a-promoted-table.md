# Commands overwrote a promoted table

**Found by.** An independent test of the operator's tools, by a model (`leads/repair_erases_writes_after_interrupted_promote`,
`operator/resync_of_other_subscription_erases_promoted_writes`).

**Symptom.** `repair` after an interrupted `promote`, and `resync` of another subscription that had gained the table, erased the new writes.

**Cause.** `repair` looked for a promotion only without a position, and `resync` only at the tables that it had replicated before.

**Fix.** `repair` always refuses a promotion, and `resync` compares the promoted tables with the present slice.

**Test.** `TestRepairRefusesAPromotionThatWasInterrupted` and `TestResyncRefusesAPromotedTableThatHasEnteredItsSlice`.

**Cost.** None.
