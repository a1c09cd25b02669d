# One archived payment kept the coordinator from ending all others

**Found by** an independent test of the fixes to adoption and schema commands, by a model
(`adoption/coordinator_recovery_needs_unchanged_payments`).

**Symptom.** Every recovery failed, and 50 payments stayed prepared on the ledger.

**Cause.** The proof of a logged commit by its row preceded the verdicts of the other payments.

**Fix.** Recovery ends the other payments first, and needs the publisher's row only for a commit that the ledger lacks. The first
step alone left every start failing (`adoption/coordinator_cannot_start_after_archived_payments`).

**Test.** `TestArchivedPaymentDoesNotKeepOthersPrepared`; `TestManualRollbackIsNoAcknowledgment` runs the remedy.

**Cost.** None.
