# A rename stopped at a child that does not publish the column

**Found by** an independent test of random histories, by a model.

**Symptom.** `RENAME COLUMN` on an inheritance parent stopped with "whose columns did not" if a child's column list omitted that column.

**Cause.** The child's published columns are unchanged, so it has no change, and counted as a table that the publisher had separated.

**Fix.** A change that only renames columns ignores the tables whose column records include none of them.

**Test.** `testbed/compat/testdata/inherited_columns.txt`.

**Cost.** None. The stop remains if the child has published the column earlier (`trees/rename_stops_at_child_with_narrowed_column_list`, open), or the transaction also adds, drops or converts a column.
