# An enum type silently had another order

**Found by.** A test, by a model, of leads that an independent test of schema changes had left.

**Symptom.** `ORDER BY` and `>=` gave other results than on the publisher, and `verify --schema` exited with 0. That followed a rolled-back `ADD VALUE` that was
repeated in another position, or an exchange of labels that `resync` had skipped, or that preceded the type's first published column.

**Cause.** A label was added only if its name was missing, and no comparison included the order.

**Fix.** A new label that the subscriber has in another position stops the subscription, with SQL that renames it. `verify --schema` reports any other order.

**Rejected.** Renaming the label automatically, since an operator may have added and used it. Stopping at any other order, which the subscriber's owner may have chosen.

**Test.** Two scenarios of `missed_ddl.txt`.

**Cost.** One stop. An exchange that the stream has not delivered is only reported.
