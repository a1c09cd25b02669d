# A rename stopped at a child that does not publish the column

**Found by** an independent test of random histories, by a model.

**Symptom.** `RENAME COLUMN` on an inheritance parent stopped with "whose columns did not" if a child's column list omitted that column.

**Cause.** The child's published columns are unchanged, so it has no change, and counted as a table that the publisher had separated.

**Fix.** A change that only renames columns ignores the tables that publish none of them at that position, which the relay lists.

**Failed attempt.** The first fix asked the column records, which also have the columns that have left a column list (`trees/rename_stops_at_child_with_narrowed_column_list`).

**Test.** `testbed/compat/testdata/inherited_columns.txt`.

**Cost.** One request to the relay for such a rename. The stop remains if the transaction also adds, drops or converts a column.
