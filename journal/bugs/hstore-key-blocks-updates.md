# A key with an hstore column blocked updates

**Found by** an independent test of the applier, by a model (`applier/hstore_key_blocks_updates`).

**Symptom.** An UPDATE failed with an undefined operator.

**Cause.** The backward scan uses `>=` and `<=`, which hstore names differently.

**Fix.** A key with such a type is found by equality.

**Test.** "a key can end in an hstore column" in `testbed/compat/testdata/applier_progress.txt`.

**Cost.** None.
