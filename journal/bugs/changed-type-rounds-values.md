# A changed composite type rounded values for up to a second

**Found by** an independent test of the known issues, by a model (`known/changed_type_rounds_values_until_next_check`).

**Symptom.** After a field got a lower scale on the subscriber, 1.234 was stored as 1.23.

**Cause.** Only the periodic check read the types.

**Fix.** A guard also names the relations of the composite types that the columns contain, so the server evaluates it again after their DDL. `ALTER TYPE` locks no table, so a statement that is already running is not covered.

**Test.** "a narrower field of a composite type stops the next transaction" in `testbed/compat/testdata/applier_progress.txt`.

**Cost.** None.
