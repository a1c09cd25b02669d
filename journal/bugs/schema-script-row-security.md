# The script of `verify --schema` granted rows that a policy hides

**Found by** an independent test of privileges and secrets, by a model (`guards/schema_script_grants_rows_under_row_security`).

**Symptom.** After the script, a restricted role read every row of the subscriber's table, and `promote` accepted that.

**Cause.** Grants were compared, but row security was not.

**Fix.** The script enables and forces row security before the grants. Where that would apply to the applier's role, it and the
table's grants follow the promotion.

**Rejected.** Printing the policies: they may read tables outside the slice, so they stay with `pg_dump`, as the manual says.
Without them no row is exposed.

**Test.** `testbed/compat/testdata/schema_script.txt`.

**Cost.** `promote` refuses a table that lacks the publisher's row security.
