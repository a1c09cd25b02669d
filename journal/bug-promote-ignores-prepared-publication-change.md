# `promote` overlooked a prepared change of a publication

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** It printed "ready for writes", and the publisher then committed a table of the slice that the subscriber lacked.

**Cause.** The search for uncommitted DDL omitted the locks of prepared transactions, and that for transactions in doubt sees only the former slice.

**Fix.** The search for DDL includes them, and names the GID.

**Test.** `operations/promote_ignores_prepared_publication_change.sh`.

**Cost.** `promote` awaits any prepared DDL in the database, as it does open DDL. `--force` only warns.
