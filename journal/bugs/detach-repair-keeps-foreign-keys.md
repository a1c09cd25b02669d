# The repair SQL that detached a retired partition left its inherited foreign keys

**Finder.** An independent test of partition trees, by a model.

**Symptom.** With `schema_changes = "none"`, the detached table kept the foreign keys of its parent, so its outdated rows restricted the referenced table.

**Cause.** The applier dropped them in a second step, which did not run once the operator had detached the table.

**Fix.** The repair SQL has both steps.

**Cost.** None.

**Test.** "repair SQL detaches a partition without its foreign key" in `testbed/compat/testdata/unpublished_ancestors.txt`.
