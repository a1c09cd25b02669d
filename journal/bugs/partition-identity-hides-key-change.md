# A resumed copy kept a row under its old and its new key

Found by an independent test of open leads, by a model: `leads/partition_identity_hides_key_change_from_copy`.

**Symptom.** The key changed while the partition had another replica identity.

**Cause.** The refresh took an UPDATE without an old tuple for one that keeps the key, and tested only the last identity.

**Fix.** It tests the identity of each UPDATE and DELETE, and otherwise reads all rows again.

**Test.** `key of a staged row changes under another replica identity of its partition` in `testbed/compat/testdata/changes_after_staging.txt`.

**Cost.** None.

Comparing identities in Schema messages would miss a transaction that changes the identity and restores it.
