# A first copy left an added column NULL

Found by an independent test of copies, by a model: `copies/first_copy_omits_added_column_value`.

**Symptom.** Rows that were inserted between a keyless table's snapshot and `ADD COLUMN ... DEFAULT` had NULL.

**Cause.** Only the staging table has the default that completes those inserts, and a first copy wrote them to the installed table.

**Fix.** A table that has gained a column receives its changes while it is staged.

**Test.** `staged keyless table gains a column after an insert` in `testbed/compat/testdata/changes_after_staging.txt`.

**Cost.** None.
