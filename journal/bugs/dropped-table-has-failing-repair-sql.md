# The repair SQL for a dropped table failed

**Found by** an independent test of migrations, by a model (`migrations/dropped_table_with_view_has_failing_repair_sql`).

**Symptom.** With `schema_changes = "all"`, a view or foreign key of the subscriber prevented `DROP TABLE`. The repair SQL was that same statement.

**Cause.** The statement had no subject, so its dependents were not considered.

**Fix.** After that error the repair SQL has `CASCADE`, and the message lists what it drops. There is none if that would drop an inheritance child or a column of the table's row type;
the first fix missed that column.

**Rejected.** The script that serves a column creates the dependents again, which fails without their table.

**Test.** The last scenario of `testbed/compat/testdata/pending_indexes.txt`.

**Cost.** None.
