# A rename after an adoption or a restore overwrote other columns

**Finder.** An independent test of the operator's commands, by a model.

**Symptom.** Before a table's first row change, a column took the name of another. A copy then overwrote a subscriber-only column, or left a view reading the wrong one.

**Cause.** Only a row change or a copy recorded which column receives which. Without that, `RenameColumns` took an occupied name for a rename that an operator had made.

**Fix.** A message that renames a column first records the columns of all its tables that still have their former names. An exchange of names leaves
no sign of whether an operator has made it, so it is performed and the table is also copied.

**Rejected.** Recording all tables when a session starts. An exchange that an operator had made for the backlog would then be reversed without a copy.

**Cost.** One statement for each such table. If an operator has already exchanged the names of a table without records, its rows are right, but its views read the other column.

**Test.** `testbed/bugs/adoption/rename_after_adopt_*.sh`, and `testbed/compat/testdata/unrecorded_columns.txt`.
