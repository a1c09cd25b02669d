# A new domain column stopped a table that the domain's owner could not read

**Found by** a review of the limits of [an earlier fix](ddl-runs-an-owners-code.md), by a model.

**Symptom.** `ADD COLUMN` stopped if the subscriber's domain called a function of an ordinary role. The repair SQL gave that role the table.
Release 0.3.0 continued, and ran the function as the applier's role.

**Cause.** The function can be confined only in a table of its owner, and a table with rows must not pass to a role that cannot read them.

**Fix.** Such a column gets the base type of the domain, or an array of that. No function runs, and the publisher has checked the values. The column follows later
type changes, and `verify --schema` reports its type.

**A second bug.** The test for the remaining stop showed that a conversion to such a domain did give the table to that role. The rewrite had removed the rows
before the check for an empty table. A table that awaits the rows of a rewrite or a copy no longer counts as empty.

**Fault of the first fix.** A later child had the domain, and so could not be attached to a parent with the base type. An independent test of columns, by a model, found that
(`base_type_column_blocks_new_child`). The conversion of a child's domain to its base type now counts as lossless.

**Test.** The last four scenarios of `ddl_code.txt`. Two scenarios expected the stop at `ADD COLUMN`; they now expect it at a conversion, and so show the second bug.

**Cost.** The subscriber's domain does not restrict that column.

**Limit.** A conversion to such a domain, a composite type that contains one, and a new table for a role without a replicated table still stop with repair SQL.
