# The script of `verify --schema` hid all rows from a present reader

**Found by** an independent test of the fixes to adoption and schema commands, by a model
(`adoption/schema_script_hides_rows_from_local_reader`).

**Symptom.** A role with SELECT on the subscriber silently got no rows.

**Cause.** The fix for row security enabled it on a table without policies.

**Fix.** If the table has another grantee, that waits for a policy or the promotion.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** None.
