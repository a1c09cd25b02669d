# A parent's NOT NULL column blocked a child that does not publish it

**Found by** an independent test of random histories, by a model.

**Symptom.** The copy stopped with "contains null values", and its repair SQL had the same constraint. A later `ADD COLUMN ... NOT NULL` on the parent rejected the child's next row.

**Cause.** The child inherits the constraint, but receives no value.

**Fix.** The applier drops `NOT NULL` from the replicated columns that a new child lacks, as it does when a column list shrinks. A column that it adds to an inheritance parent is nullable, like that of a partition.

**Test.** `testbed/compat/testdata/inherited_columns.txt`.

**Cost.** `verify --schema` reports those constraints as missing.
