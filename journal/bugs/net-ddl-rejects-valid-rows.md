# The net DDL of a transaction rejected its valid rows

**Found by.** An independent test of schema changes, by a model (`known/restored_constraint_causes_conflict`,
`schema/key_conversion_precedes_cleanup`).

**Symptom.** A constraint that the transaction dropped and restored caused a conflict, and a key's conversion failed at duplicates that the
transaction had deleted.

**Cause.** The applier sees only the definitions before and after a transaction.

**Fix.** A unique index or CHECK with a new OID is dropped for the transaction's rows. A conversion that finds duplicates requests a copy.

**Test.** The first two scenarios of `intermediate_definitions.txt`.

**Cost.** The subscriber also builds such an index again. A constraint stays, and can still cause the conflict, if it might not return as it is: with local
settings or a mutable expression, beside a deferrable trigger, or without `CREATE` on the schema.

**Faults of the first fix.** It dropped every such constraint, which lost local settings, or blocked where the constraint could not return. An independent
test, by a model, found that (`upgrade/recreated_constraint_blocks_subscription`, `upgrade/recreated_constraint_loses_local_settings`). `recreatedSQL` now omits those.
