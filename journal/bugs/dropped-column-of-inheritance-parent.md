# Dropping a parent's column that an inheritance child keeps stopped the subscription

**Finder.** An independent test of applications, by a model. Release 0.3.0 has the bug too.

**Symptom.** A child was made by `LIKE` and `INHERIT`. `DROP COLUMN` of its parent stopped with `schema_changes = "all"`, and by default once the name was used again,
or the child renamed or converted its column. A generated column that the child kept silently lost its expression.

**Cause.** `requireWholeHierarchy` counted the child as affected by the drop, although its column is local. By default the parent's retired column stays shared with the child's.

**Fix.** The children that keep the column are separated for the one statement that drops or renames the parent's, and then inherit again. A child's rename or conversion
first gives the parent's retired column the name `NAME_dropped_N`. A retired generated column keeps its expression while a child needs it.
A column that is added again takes the collation of the child's, and its base type if the retirement has replaced a domain.

**Cost.** A few catalog queries for each dropped, released or converted column. Those children's columns and constraints become local.

**Test.** `testbed/bugs/partitions/dropped_column_of_inheritance_parent_blocks.sh` and `testbed/compat/testdata/kept_columns.txt`.

## Children that the applier has created

The applier links a child by `INHERIT`, so all its columns and constraints are local. Two stops followed from that on PostgreSQL 18.

- The scenarios above found that a column's `NOT NULL` could not be dropped in a grandchild whose name precedes its parent's. The changes of parents now come first.
- A test of returning tables, by a model, found that `ALTER COLUMN TYPE` failed, because the child's `NOT NULL` has another name than the parent's.
  It now gets the parent's name before the conversion.

## Regression

An independent test of tables, by a model, found that the applier panicked if a table entered the slice in the same message. Such a change had just begun to list
dropped columns, and `DropsColumn` read its missing earlier version. `partitions/entering_table_and_inherited_column_drop_crash_applier.sh` shows it.

The same test found that a child kept a dropped `CHECK` once that had become local (`partitions/child_keeps_dropped_check_after_suspended_link.sh`). It is now dropped at each level.
