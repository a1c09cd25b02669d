# A failover that erased a verdict outside the slice lost the slot

Found by an independent test of failovers, by a model: `failover/erased_foreign_verdict_after_copy_loses_slot`.

**Symptom.** It happened if that transaction was in doubt during a copy.

**Cause.** The applier then requests every unresolved PREPARE, and the relay sent their verdicts even if it had omitted them.

**Fix.** A requested PREPARE is awaited only once it is sent.

**Test.** `TestStreamEntries`, and the script.

**Cost.** None.
