# `promote` overlooked a prepared change of a publication

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** It printed "ready for writes", and the publisher then committed a table of the slice that the subscriber lacked.

**Cause.** The search for uncommitted DDL omitted the locks of prepared transactions, and that for transactions in doubt sees only the former slice.

**Fix.** The search for DDL includes those that have locked one of the slice's publications or schemas, and names the GID.

**Rejected.** Counting every prepared DDL, which failed `commands/locked_sequence_outside_slice_fails_promote.sh`.

**Test.** `commands/promote_ignores_prepared_publication_change.sh`.

**Cost.** `promote` awaits such a transaction, as it does open DDL. `--force` only warns.
