# Dropping a parent's column that an inheritance child keeps stops the subscription (open)

**Finder.** An independent test of applications, by a model. Release 0.3.0 has the bug too.

**Symptom.** A child was made by `LIKE` and `INHERIT`. `DROP COLUMN` of its parent stops with `schema_changes = "all"`, and by default once the name is used again.

**Cause.** `requireWholeHierarchy` counts the child as affected by the drop, although its column is local. By default, renaming the retired column would indeed rename the child's.

**Considered,** not built: separating the child for that statement, and adding the inheritance again at the end of the entry.

**Cost.** None.

**Test.** `testbed/bugs/applications/dropped_column_of_inheritance_parent_blocks.sh`, which is expected to fail.
