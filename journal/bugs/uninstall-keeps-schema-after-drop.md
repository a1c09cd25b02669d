# `uninstall` keeps the schema of a database that had a dropped subscription

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A subscription was dropped and removed from the file, and another wrote the same database. `uninstall` listed the schema `pgfanout` and reported its removal, but the schema stayed with all its tables and functions.

**Cause.** `drop` keeps the row in `pgfanout.subscriptions`, and `RemoveSubscription` counts that as another user of the schema.

**Fix.** A dropped subscription counts only if the same `uninstall` has yet to remove it.

**Test.** `testbed/bugs/commands/uninstall_keeps_schema_after_drop.sh`.
