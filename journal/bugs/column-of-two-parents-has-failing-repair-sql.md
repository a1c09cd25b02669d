# The repair SQL fails for a column of two inheritance parents

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A column that a child inherits from two parents was renamed, converted, or dropped and its name reused. The subscription was `blocked` with SQLSTATE 42P16, and its repair SQL failed or did not resume it.

**Cause.** PostgreSQL refuses to rename or convert a column that a child also inherits from another parent. `adaptToInheritance` suspended links only for the children that keep a dropped column.

**Fix.** `adaptRename` suspends the links to the other parents and repeats the rename there. It does so only if the publisher has dropped the column from each of them, or has renamed it
there in the same message. Otherwise the subscription stops as before, as it does if such a parent itself inherits the column.

**Open.** A conversion (the variant `type`) still stops, without repair SQL. The same method would convert the second parent before its own change has removed or saved its rows,
and each of the two statements may fail by itself and be replaced by another kind of conversion. It was not implemented.
Convert both parents on the subscriber, between `NO INHERIT` and `INHERIT`.

**Test.** `testbed/bugs/partitions/column_of_two_parents_has_failing_repair_sql.sh`, with the variant `rename`, and `type` as an expected failure. The last three scenarios of
`inherited_columns.txt` check the values, the remedy for a conversion, and that a former parent keeps its column.
