# The schema script left a replaced foreign key on a leaf

**Found by** an independent test of the fix for filtered foreign keys, by a model.

**Symptom.** After the publisher had added `ON DELETE CASCADE`, the promoted subscriber rejected a DELETE.

**Cause.** That fix took a leaf's key of the same name for a local one, and added the new key beside it without a name.

**Fix.** A leaf's key is replaced like any other table's. A former definition on a partitioned ancestor is dropped there first.

**Test.** `commands/schema_script_keeps_replaced_foreign_key_of_leaf.sh`.

**Cost.** A leaf's own constraint of the same name is replaced.
