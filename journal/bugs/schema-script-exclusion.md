# The script of `verify --schema` added a constraint that the applier refuses

**Found by** an independent test of the operator's commands, by a model (`operator/schema_script_blocks_subscription`).

**Symptom.** After the script, the next change of a table with a deferrable exclusion constraint blocked the subscription.

**Cause.** Only generated columns were left until after the promotion.

**Fix.** So is such a constraint.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** None.
