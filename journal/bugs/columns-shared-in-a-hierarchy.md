# A column that a hierarchy shares got wrong values

**Found by.** An independent test of schema changes, by a model (`schema/inherited_column_skips_fill`,
`clients/reused_column_name_replaces_values_of_other_table`, `schema/reused_column_name_blocks_inheritance`).

**Symptom.** A row lacked the default of a new column, a child published its own values, or a table lost its column when a sibling reused that name.
The same reuse blocked an inheritance tree.

**Cause.** A column that another table's change had added or retired counted as added or retired for all.

**Fix.** The values are checked if the entry has written the table or the child had the column. Each table records its own drop, and only a table that
still receives the column prevents the reuse.

**Test.** Four scenarios of `shared_definitions.txt`.

**Cost.** None.
