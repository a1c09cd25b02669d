# An old PREPARE lost the slot of a current subscriber

**Found by:** An independent test of known issues, by a model: `known/prepared_transaction_loses_current_slot`,
`known/filtered_prepare_loses_one_phase_slot`, `known/upgraded_unpublished_prepare_loses_slot`,
`known/unpublished_prepare_blocks_copy_and_loses_slot`, `failover/foreign_prepare_halves_slot_limit`,
`freight/one_phase_slot_has_no_prepare_alert`.

**Symptom:** The slot exceeded its limit although the subscriber had confirmed everything. With `two_phase = false` no alert came first.

**Cause:** The limits were measured from `restart_lsn`, which stays at the oldest PREPARE or pending copy.

**Fix:** A slot at a limit first raises `restart_lsn` to half of that limit, but not beyond `confirmed_lsn`. A stream that later needs a
deleted PREPARE copies its tables, or stops if one is not fully published. Any other read below the floor still loses the slot explicitly. A
new metric and alert have the age of the publisher's oldest prepared transaction.

**Test:** `TestOldPrepareInTheSliceLosesNoCurrentSlot`, and the scripts.

**Cost:** Such a transaction may arrive by a copy, which waits for its verdict.

**Rejected or open:** Storing unresolved PREPAREs apart from the log would avoid that copy, but needs a new format.
