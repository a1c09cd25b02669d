# A reused table lost its retired rows

**Found by** independent tests of known limits and of tools, by models (`known/reused_table_name_deletes_retired_rows`).

**Symptom.** The publisher dropped a table and created another with its name. If the subscriber had a grant or a view on it, or had been adopted or
restored, the retired rows were deleted.

**Cause.** Such a table is reused so that it keeps its objects, and nothing saved its rows.

**Fix.** They are first copied to a table `NAME_retired_N`, which has no grants. `schema_changes = "all"` discards them, as it
does for any dropped table.

**Test.** Scenarios in `testbed/compat/testdata/local_rows.txt`.

**Cost.** One copy of the rows, and the CREATE privilege on the schema.

**Regression.** That table first always had row security. An independent test of the fix, by a model, found that `pg_dump` then failed for a role with
`pg_read_all_data`. It now has it only if the reused table does.

**Scripts** of the later independent tests, by models: `owners/saved_retired_rows_fail_backup`, `tools/recreated_table_deletes_rows_after_adopt`.
