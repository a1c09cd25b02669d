# An applier deleted rows that its file told it to keep

**Found by** a review of the commands and an independent test of the operator's procedures, both by models.

**Symptom.** Without `up`, `removed_partitions = "keep"` had no effect until a restart, so the next dropped partition lost its rows. `ignored_logical_slots`, the remedy of a stop, had none either.

**Cause.** The applier read its table once, while relays and commands follow the file.

**Fix.** Each session reloads `ignored_logical_slots`, `"keep"`, and a `schema_changes` that replaces `"all"`. An entry with DDL or a copy reads the file first, and restarts the session if one of the last two has changed.

**Rejected.** A periodic reload, which leaves an interval in which rows are deleted. Following both directions, because a partly written file could lack the key. Comparing with the current value instead of that at the start: an independent test, by a model, changed `"all"` to `"none"` and back, and the applier stayed blocked.

**Test.** `applier/applier_ignores_keep_setting.sh` and `relay/applier_ignores_exempted_slot.sh`.

**Cost.** One read of the file for each session, copy, and transaction with DDL or `TRUNCATE`.
