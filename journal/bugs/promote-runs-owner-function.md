# `promote` ran an owner's function as its own role

**Found by** a review of the remaining reads of subscriber tables, by a model.

**Symptom.** The function of an expression index ran as the superuser.

**Cause.** The query for a column's highest key was planned with the connection's role.

**Fix.** It runs through the executor of the table's owner.

**Test.** "promote reads stored keys" in `testbed/compat/testdata/schema_script.txt`.

**Cost.** None.
